"""Edits files only under their locks, so each file's history must be one line."""

import random
import time
import uuid
from typing import Any

from history import LOCKED_DEPOT
from load import Entry, Load
from numbers_load import NumbersLoad
from recorder import Json, build_target

FILE_COUNT = 5


class LocksLoad:
    def __init__(self, load: Load) -> None:
        self.load = load
        self.recorder = load.recorder
        self.other_token: str | None = None
        self.ended_grants: Json = {}
        self.has_pending_save = False

    def edit_locked_files(self) -> None:
        indexes = random.sample(range(FILE_COUNT), random.choice([1, 1, 2]))
        paths, key = [f"{LOCKED_DEPOT}/file{index}" for index in indexes], uuid.uuid4().hex
        request = {"paths": paths, "workspace": key}
        grant = self.repeat_request("lock", "/v1/locks", key, request, paths=paths)
        if random.random() < 0.2:
            self.repeat_request("lock", "/v1/locks", key, request, paths=paths)
        if "grant" not in grant:
            return
        start = time.time()
        if random.random() < 0.3:
            self.save_as_other_user(paths[0], grant["grant"])
            if self.has_pending_save:
                return
        tree = NumbersLoad(self.load).read_tree(
            self.load.choose_node(), LOCKED_DEPOT, grant["number"]
        )
        end, is_releasing = time.time(), random.random() < 0.6
        # A save that names a grant that has ended must not end the current one.
        releases = dict.fromkeys(paths, grant["grant"]) if is_releasing else self.ended_grants
        change = None if tree is None else self.save_files(paths, tree, releases)
        if is_releasing and change:
            event = {"kind": "releasing_save", "released": grant["grant"], "end": time.time()}
            self.recorder.write_event(event)
        elif not is_releasing:
            self.probe_lock(paths[-1], is_held=True)
            end = time.time()
        hold = {"kind": "hold", "paths": paths, "start": start, "end": end, "key": key}
        self.recorder.write_event(hold | {"number": grant["number"], "change": change})
        if is_releasing and change:
            self.probe_lock(paths[-1], is_held=False)
        # A second release is a delayed one, which must not end the next holder's lock.
        for _ in range(random.choice([1, 1, 2]) - bool(is_releasing and change)):
            self.release_locks(paths, grant["grant"], change)
        self.ended_grants |= dict.fromkeys(paths, grant["grant"])

    def release_locks(self, paths: list[str], grant: str, change: str | None) -> None:
        body = {"locks": [{"path": path, "grant": grant} for path in paths], "saved_change": change}
        self.repeat_request("unlock", "/v1/locks/release", uuid.uuid4().hex, body, released=grant)

    def probe_lock(self, path: str, is_held: bool) -> None:
        """Requests the lock for another workspace, and releases it at once."""
        key = uuid.uuid4().hex
        request = {"paths": [path], "workspace": key}
        grant = self.repeat_request("lock", "/v1/locks", key, request, is_held=is_held)
        if "grant" in grant:
            self.release_locks([path], grant["grant"], None)

    def save_as_other_user(self, path: str, grant: str) -> None:
        """Expects 423 from any node of a site that has listed the lock."""
        recorder, node = self.recorder, self.load.choose_node(is_local=False)
        if not self.other_token:
            rights = {"user": "other", "read": [f"{LOCKED_DEPOT}/"], "write": [f"{LOCKED_DEPOT}/"]}
            reply = recorder.send_request(node, "POST", "/v1/tokens", rights)
            recorder.record_reply(reply, "create_token")
            self.other_token = reply.parse_json()["token"] if reply.status == 201 else None
            return
        reply = recorder.send_request(node, "GET", build_target("locks", prefix=f"{LOCKED_DEPOT}/"))
        recorder.record_reply(reply, "locks")
        if reply.status == 200 and grant in [lock["grant"] for lock in reply.parse_json()["locks"]]:
            peer = random.choice([peer for peer in recorder.nodes if peer.site == node.site])
            key, entry = uuid.uuid4().hex, Entry(path, [], b"unforced")
            recorder.write_event({"kind": "intent", "key": key, "entries": [entry.describe()]})
            # A paused node may yet process a request that timed out, so the lock stays held until
            # that node has replied or exited, and beyond the end of the load if it does neither.
            while True:
                reply = self.load.send_file(peer, key, entry, self.other_token)
                recorder.record_reply(reply, "locked_save", key=key, expected_status=423)
                self.has_pending_save = reply.event.get("error") == "TimeoutError"
                if not self.has_pending_save or time.time() > self.load.deadline:
                    return

    def repeat_request(self, kind: str, target: str, key: str, body: Json, **fields: Any) -> Json:
        """Repeats a request, through any site, until it has an outcome or the load ends."""
        node = self.load.choose_node()
        while time.time() < self.load.deadline:
            reply = self.recorder.send_request(node, "POST", target, body, {"Idempotency-Key": key})
            document = reply.parse_json() if 200 <= reply.status < 300 else {}
            if reply.status == 409:
                fields["holders"] = [lock["grant"] for lock in reply.parse_json()["locks"]]
            self.recorder.record_reply(reply, kind, key=key, grant=document.get("grant"), **fields)
            if 200 <= reply.status < 500:
                return document
            time.sleep(0.2)
            node = self.load.choose_node(is_local=False)
        return {}

    def save_files(
        self, paths: list[str], tree: dict[str, list[str]], releases: Json
    ) -> str | None:
        """Saves on top of `tree`, and returns the id of the change."""
        ids = self.load.save_entries(
            [
                Entry(p, tree.get(p, []), random.randbytes(99), release=releases.get(p))
                for p in paths
            ]
        )
        versions = reversed(self.load.saved_versions) if ids else ()
        return next((version["change"] for version in versions if version["id"] in ids), None)
