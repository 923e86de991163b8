"""The load of one site's client. All sites edit the same files, so their saves conflict."""

import random
import time
import traceback
import uuid
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor, wait
from dataclasses import dataclass

import queries
from recorder import Json, Node, Recorder, Reply, build_target, encode_frame, hash_content

DEPOTS = [f"depot{index}" for index in range(8)]
# Its versions are no sources of copies or tags, since a purge would refuse those.
PURGED_DEPOT = "purged"
FILES_PER_DEPOT = 12
GROUP_SIZE = 4
BURST_SAVE_COUNT = 24
# Three sites together exceed the 512 heads that an error reply lists.
ROOT_COUNT = 200
Loop = tuple[Callable[[], object], float]
Sender = Callable[[Node, str], Reply | None]
FRAMES_TYPE = {"Content-Type": "application/vnd.deltastore.frames.v1"}


@dataclass
class Entry:
    """One file of a save. With neither `content` nor `source`, it is a deletion."""

    path: str
    parents: list[str]
    content: bytes | None = None
    source: Json | None = None
    # The content of the first parent, if it was read.
    base: bytes | None = None
    # The grant of the lock that ends with this save.
    release: str | None = None

    def describe(self) -> Json:
        content_hash = self.source["hash"] if self.source else None
        if self.content is not None:
            content_hash = hash_content(self.content)
        return {"path": self.path, "parents": self.parents, "hash": content_hash}


def edit_content(content: bytes, length_max: int) -> bytes:
    offset = random.randrange(len(content) + 1)
    length = random.randint(1, length_max)
    return content[:offset] + random.randbytes(length) + content[offset + length :]


def choose_path() -> str:
    """Chooses a file; low indexes are far more frequent."""
    return f"{random.choice(DEPOTS)}/file{int(FILES_PER_DEPOT * random.random() ** 3):02}"


class Load:
    def __init__(self, recorder: Recorder, duration_s: float) -> None:
        self.recorder = recorder
        self.deadline = time.time() + duration_s
        self.saved_versions: list[Json] = []
        self.root_count = 0

    def run_threads(self, thread_count: int, pause_s: float, other_loops: list[Loop]) -> None:
        weights: dict[Callable[[], object], float] = {
            self.edit_file: 25,
            self.save_new_file: 5,
            self.save_group: 8,
            self.copy_file: 3,
            self.read_old_version: 15,
            self.read_recent_batch: 3,
            self.create_tag: 1,
            self.use_foreign_id: 1,
            self.exercise_token: 0.5,
            lambda: queries.read_content(self.recorder, self.choose_node(), choose_path(), None): 8,
            lambda: queries.read_log(self.recorder, self.choose_node(), choose_path(), 100): 2,
            lambda: self.list_depot(f"{random.choice(DEPOTS)}/"): 8,
        }

        def run_operation() -> None:
            random.choices(list(weights), list(weights.values()))[0]()

        loops = [(run_operation, pause_s)] * thread_count + other_loops
        loops += [(self.edit_medium_file, 1), (self.save_burst, 6), (self.save_root, 0.5)]
        loops += [(self.edit_large_file, 15), (self.follow_depot, 0.5), (self.sample_statuses, 0.5)]
        self.run_loops(loops)

    def run_loops(self, loops: list[Loop]) -> None:
        with ThreadPoolExecutor(len(loops)) as executor:
            futures = [executor.submit(self.repeat_operation, *loop) for loop in loops]
            # A signal that another thread receives is handled only when this one wakes.
            while wait(futures, timeout=1).not_done:
                pass
            for future in futures:
                future.result()

    def stop_operations(self, *_: object) -> None:
        """Starts no further operation. It is also a signal handler."""
        self.deadline = time.time()

    def repeat_operation(self, operation: Callable[[], object], pause_s: float) -> None:
        while time.time() < self.deadline:
            try:
                operation()
            except Exception:
                # `run_loops` raises only the first exception, and only when the load ends.
                traceback.print_exc()
                raise
            time.sleep(max(0, min(random.uniform(0, 2 * pause_s), self.deadline - time.time())))

    def choose_node(self, is_local: bool = True) -> Node:
        site = self.recorder.site
        return self.choose_from([n for n in self.recorder.nodes if n.site == site or not is_local])

    def choose_from(self, nodes: list[Node]) -> Node:
        """Chooses a node, but rarely one that has been silent for a second."""
        recorder, now = self.recorder, time.time()
        weights = [
            1 if now - recorder.silence_starts.get(node, now) < 1 else 0.02 for node in nodes
        ]
        return random.choices(nodes, weights)[0]

    def save_entries(
        self,
        entries: list[Entry],
        token: str | None = None,
        send: Sender | None = None,
        first_node: Node | None = None,
    ) -> list[str]:
        """Saves under one key, which is also the message, so that a version names its request.

        A refused key is abandoned, so it must never appear. After an unknown outcome, and after
        one in twenty acknowledgements, the request is repeated through any site. Returns the ids of
        the acknowledged versions.
        """
        key = uuid.uuid4().hex
        descriptions = [entry.describe() for entry in entries]
        self.recorder.write_event({"kind": "intent", "key": key, "entries": descriptions})
        node, is_unknown = first_node or self.choose_node(), False
        ids: list[str] = []
        while True:
            if send:
                reply = send(node, key)
            elif len(entries) == 1:
                reply = self.send_file(node, key, entries[0], token)
            else:
                reply = self.send_change(node, key, entries)
            if reply and (saved_ids := self.record_save(reply, key, token)):
                ids = saved_ids
                for entry in random.sample(entries, min(2, len(entries))):
                    peers = [peer for peer in self.recorder.nodes if peer.site == node.site]
                    queries.read_heads(self.recorder, random.choice(peers), entry.path)
                if random.random() > 0.05:
                    return ids
                is_unknown = False
            else:
                is_unknown |= reply is not None and reply.status in (0, 504)
                if not is_unknown or token or time.time() > self.deadline:
                    return ids
                time.sleep(0.2)
            node = self.choose_node(is_local=False)

    def record_save(self, reply: Reply, key: str, token: str | None) -> list[str]:
        document = reply.parse_json() if reply.status == 201 else {"versions": []}
        versions = document.get("versions", [document])
        ids = self.recorder.record_versions(versions)
        fields = {"key": key, "ids": ids, "other_heads": document.get("other_heads")}
        self.recorder.record_reply(reply, "save", is_forbidden=bool(token), **fields)
        self.saved_versions += [
            version
            for version in versions
            if not version["deleted"] and version["size"] < 1 << 20
            if not version["path"].startswith(f"{PURGED_DEPOT}/")
        ]
        return ids

    def send_file(self, node: Node, key: str, entry: Entry, token: str | None) -> Reply:
        source = entry.source or {}
        copy = {"copy_path": source.get("path"), "copy_version": source.get("id")}
        query = {"parent": entry.parents, "message": key, "release": entry.release}
        target = build_target("files", entry.path, **query, **copy)
        method = "DELETE" if entry.content is None and not source else "PUT"
        headers = {"Idempotency-Key": key}
        return self.recorder.send_request(
            node, method, target, entry.content or b"", headers, token
        )

    def send_change(self, node: Node, key: str, entries: list[Entry]) -> Reply | None:
        """Stages the contents and commits them. Returns None if staging failed."""
        frames = b"".join(
            encode_frame({"path": e.path, "parent": next(iter(e.parents), None)}, e.content or b"")
            for e in entries
        )
        reply = self.recorder.send_request(node, "POST", "/v1/stage", frames, FRAMES_TYPE)
        return self.commit_staged(node, key, entries, reply)

    def commit_staged(
        self, node: Node, key: str, entries: list[Entry], reply: Reply
    ) -> Reply | None:
        """Commits the receipts in `reply`. Returns None if it has a failure."""
        self.recorder.record_reply(reply, "stage")
        if reply.status != 200 or any("failure" in r for r in reply.parse_json()["results"]):
            return None
        documents = [
            {"path": entry.path, "parents": entry.parents, "source": result}
            | ({"release": entry.release} if entry.release else {})
            for entry, result in zip(entries, reply.parse_json()["results"], strict=True)
        ]
        body = {"message": key, "entries": documents}
        headers = {"Idempotency-Key": key}
        return self.recorder.send_request(node, "POST", "/v1/changes", body, headers)

    def prepare_edit(self, path: str, size: int) -> Entry | None:
        """Edits one head of `path`, and usually merges the others."""
        heads = queries.read_heads(self.recorder, self.choose_node(), path)
        if heads is None:
            return None
        heads = random.sample(heads, min(len(heads), 64 if random.random() < 0.7 else 1))
        content = None
        if heads and not heads[0]["deleted"]:
            content = queries.read_content(self.recorder, self.choose_node(), path, heads[0]["id"])
        base = content
        if content is None or random.random() < 0.95:
            content = edit_content(content or random.randbytes(size), size // 64)
        return Entry(path, [head["id"] for head in heads], content, base=base)

    def edit_file(self) -> None:
        if entry := self.prepare_edit(choose_path(), 8192):
            if entry.parents and random.random() < 0.02:
                entry.content = None
            self.save_entries([entry])

    def edit_large_file(self) -> None:
        """Saves several MiB; a rewrite exceeds the 4 MiB that one replication message carries."""
        size = random.randint(4_300_000, 6_000_000)
        if entry := self.prepare_edit(f"large/file{random.randrange(3)}", size):
            if random.random() < 0.3:
                entry.content = random.randbytes(size)
            self.read_range(entry.path, entry.parents[:1])
            self.save_entries([entry])

    def edit_medium_file(self) -> None:
        """Builds long chains of contents that a node caches whole and rebuilds from cached links."""
        if entry := self.prepare_edit(f"medium/file{random.randrange(4)}", 200_000):
            self.save_entries([entry])

    def use_foreign_id(self) -> None:
        """Names a recent version, which nodes have cached, under another path of its depot."""
        if not self.saved_versions:
            return
        version, key = self.saved_versions[-1], uuid.uuid4().hex
        node, path = self.choose_node(), version["path"] + "-other"
        queries.read_content(self.recorder, node, version["path"], version["id"])
        target = build_target("files", path, version=version["id"])
        reply = self.recorder.send_request(node, "GET", target)
        self.recorder.record_reply(reply, "foreign_read", expected_status=404)
        reply = self.send_file(node, key, Entry(path, [version["id"]], b"foreign"), None)
        self.recorder.record_reply(reply, "foreign_parent", key=key, expected_status=422)

    def save_new_file(self) -> None:
        path = f"new{random.randrange(16)}/{uuid.uuid4().hex[:3]} é"
        self.save_entries([Entry(path, [], random.randbytes(random.choice([0, 1, 3000])))])

    def save_root(self) -> None:
        """Adds a head that nobody merges."""
        if self.root_count < ROOT_COUNT:
            self.root_count += 1
            self.save_entries([Entry("roots/file", [], random.randbytes(20))])

    def save_burst(self) -> None:
        """Sends concurrent saves to one node, which exceeds a low `limits.save_count_max`."""
        first_node = self.choose_node()

        def save_file(index: int) -> None:
            entry = Entry(f"burst/{self.recorder.site}{index}", [], random.randbytes(100))
            heads = queries.read_heads(self.recorder, first_node, entry.path) or []
            entry.parents = [head["id"] for head in heads]
            self.save_entries([entry], first_node=first_node)

        with ThreadPoolExecutor(BURST_SAVE_COUNT) as executor:
            list(executor.map(save_file, range(BURST_SAVE_COUNT)))

    def save_group(self) -> None:
        """Saves files that are on different pages of a listing as one change."""
        depot, group = random.choice(DEPOTS), random.randrange(3)
        paths = [f"{depot}/member{index}-group{group}" for index in range(GROUP_SIZE)]
        entries = [entry for path in paths if (entry := self.prepare_edit(path, 2048))]
        if entries:
            self.save_entries(entries)

    def copy_file(self) -> None:
        if self.saved_versions and (entry := self.prepare_edit(choose_path(), 8192)):
            source = random.choice(self.saved_versions)
            self.save_entries([Entry(entry.path, entry.parents, source=source)])

    def read_old_version(self) -> None:
        if self.saved_versions:
            version = random.choice(self.saved_versions)
            self.read_range(version["path"], [version["id"]])

    def read_range(self, path: str, version_ids: list[str]) -> None:
        """Reads each version whole, and then a range of it through any site."""
        for version_id in version_ids:
            if content := queries.read_content(self.recorder, self.choose_node(), path, version_id):
                first, last = sorted(random.choices(range(len(content)), k=2))
                reply = self.recorder.send_request(
                    self.choose_node(is_local=False),
                    "GET",
                    build_target("files", path, version=version_id),
                    headers={"Range": f"bytes={first}-{last}"},
                )
                expected, actual = hash_content(content[first : last + 1]), hash_content(reply.body)
                self.recorder.record_reply(
                    reply, "range", id=version_id, expected=expected, actual=actual
                )

    def read_recent_batch(self) -> None:
        if versions := self.saved_versions[-8:]:
            queries.read_batch(self.recorder, self.choose_node(is_local=False), versions)

    def list_depot(self, prefix: str) -> tuple[dict[str, list[str]], str] | None:
        return queries.read_listing(self.recorder, self.choose_node(), prefix, random.randint(3, 9))

    def follow_depot(self) -> None:
        prefix = f"{random.choice(DEPOTS)}/"
        if listing := self.list_depot(prefix):
            files = listing[0]
            cursor: str | None = listing[1]
            while cursor and time.time() < self.deadline and random.random() < 0.98:
                time.sleep(0.2)
                cursor = queries.follow_feed(
                    self.recorder, self.choose_node(), prefix, files, cursor
                )

    def create_tag(self) -> None:
        """Creates a tag, then tries to give its name a second manifest."""
        name = f"tag-{uuid.uuid4().hex}"
        versions = list({version["path"]: version for version in self.saved_versions[-9:]}.values())
        for manifest in (versions, versions[1:]) if len(versions) > 1 else ():
            entries = [{"path": version["path"], "id": version["id"]} for version in manifest]
            body = {"prefix": "", "entries": entries}
            reply = self.recorder.send_request(
                self.choose_node(), "PUT", build_target("tags", name), body
            )
            ids = sorted(entry["id"] for entry in entries)
            self.recorder.record_reply(reply, "create_tag", name=name, ids=ids)
            queries.read_tag(self.recorder, self.choose_node(), name)
            if reply.status != 201:
                return

    def exercise_token(self) -> None:
        """Uses a token that may only read one file, and revokes it."""
        recorder, readable_path = self.recorder, f"{DEPOTS[0]}/file00"
        grant = {"user": "reader", "read": [readable_path, f"{DEPOTS[0]}/file"]}
        reply = recorder.send_request(self.choose_node(), "POST", "/v1/tokens", grant)
        recorder.record_reply(reply, "create_token")
        if reply.status != 201:
            return
        token, token_id = reply.parse_json()["token"], reply.parse_json()["id"]
        self.save_entries([Entry(readable_path, [], b"forbidden")], token)
        target = build_target("files", f"{DEPOTS[0]}/file01")
        reply = recorder.send_request(self.choose_node(), "GET", target, token=token)
        recorder.record_reply(reply, "forbidden_read", is_forbidden=True)
        target = build_target("list", prefix=f"{DEPOTS[0]}/")
        reply = recorder.send_request(self.choose_node(), "GET", target, token=token)
        paths = {f["path"] for f in reply.parse_json()["files"]} if reply.status == 200 else set()
        recorder.record_reply(reply, "filtered_list", leaked=sorted(paths - {readable_path}))
        node = self.choose_node()
        reply = recorder.send_request(node, "DELETE", build_target("tokens", token_id))
        recorder.record_reply(reply, "revoke", token=token)
        queries.probe_token(recorder, node, token)

    def sample_statuses(self) -> None:
        """Records the evidence that one site's disk fault ended before the next began."""
        for node in self.recorder.nodes:
            if node.site == self.recorder.site:
                queries.read_status(self.recorder, node)
