"""Saves above the 4 MiB from which a node replicates an upload while it arrives."""

import random
import uuid
from functools import partial

import queries
from load import FRAMES_TYPE, Entry, Load
from recorder import Json, Node, Reply, Transfer, build_target, encode_frame, hash_content

FILE_COUNT = 5
SIZE_MIN, SIZE_MAX = 4_200_000, 7_000_000
CUT_OFFSET_MIN = 1 << 20


def choose_transfer(length: int, awaits_reply: bool = True, is_chunked: bool = False) -> Transfer:
    """Chooses a rate; most are low, so that faults occur during uploads."""
    return Transfer(length, random.choice([2e6, 4e6, 1e9]), awaits_reply, is_chunked)


def build_save_target(key: str, entry: Entry, upload_id: str | None = None) -> str:
    return build_target("files", entry.path, parent=entry.parents, message=key, upload=upload_id)


class LargeSaves:
    def __init__(self, load: Load) -> None:
        self.load = load
        self.recorder = load.recorder

    def save_file(self) -> None:
        """Edits or rewrites a file, and then reads the version through any site."""
        size = random.randint(SIZE_MIN, SIZE_MAX)
        entry = self.load.prepare_edit(f"stream/file{random.randrange(FILE_COUNT)}", size)
        if entry is None:
            return
        if random.random() < 0.35:
            entry.content = random.randbytes(size)
        senders = [self.send_body, self.send_after_abort, self.send_upload, self.send_staged_upload]
        sender = random.choices(senders, [3, 4, 2, 1])[0]
        ids = self.load.save_entries([entry], send=partial(sender, entry=entry))
        for version_id in ids:
            node = self.load.choose_node(is_local=False)
            queries.read_content(self.recorder, node, entry.path, version_id)

    def put_body(self, node: Node, key: str, entry: Entry, transfer: Transfer) -> Reply:
        target, headers = build_save_target(key, entry), {"Idempotency-Key": key}
        return self.recorder.send_request(
            node, "PUT", target, entry.content or b"", headers, transfer=transfer
        )

    def send_body(self, node: Node, key: str, entry: Entry) -> Reply:
        """Sends the whole body; one in four connections is then closed before the reply."""
        transfer = choose_transfer(
            len(entry.content or b""), random.random() < 0.75, random.random() < 0.15
        )
        return self.put_body(node, key, entry, transfer)

    def send_after_abort(self, node: Node, key: str, entry: Entry) -> Reply | None:
        """Sends an incomplete body or a wrong hash. Then retries, or abandons the key."""
        content, first_node = entry.content or b"", self.load.choose_node(is_local=False)
        if random.random() < 0.25:
            headers = {"Idempotency-Key": key, "Deltastore-Hash": "0" * 64}
            target = build_save_target(key, entry)
            reply = self.recorder.send_request(first_node, "PUT", target, content, headers)
            self.recorder.record_reply(reply, "wrong_hash", key=key, expected_status=400)
        else:
            length = random.choice(
                [random.randrange(CUT_OFFSET_MIN, len(content)), len(content) - 1]
            )
            transfer = choose_transfer(length, random.random() < 0.1, random.random() < 0.15)
            reply = self.put_body(first_node, key, entry, transfer)
            self.recorder.record_reply(reply, "aborted_save", key=key, expected_status=503)
        return self.send_body(node, key, entry) if random.random() < 0.6 else None

    def send_upload(self, node: Node, key: str, entry: Entry) -> Reply | None:
        """Saves an upload with its hash, sometimes after a save without, which must be refused."""
        if upload_id := self.upload_content(node, entry):
            if random.random() < 0.5:
                refused_key = uuid.uuid4().hex
                target = build_save_target(refused_key, entry, upload_id)
                headers = {"Idempotency-Key": refused_key}
                reply = self.recorder.send_request(node, "PUT", target, b"", headers)
                self.recorder.record_reply(
                    reply, "wrong_hash", key=refused_key, expected_status=400
                )
            target = build_save_target(key, entry, upload_id)
            headers = {
                "Idempotency-Key": key,
                "Deltastore-Hash": hash_content(entry.content or b""),
            }
            return self.recorder.send_request(node, "PUT", target, b"", headers)
        return None

    def send_staged_upload(self, node: Node, key: str, entry: Entry) -> Reply | None:
        if upload_id := self.upload_content(node, entry):
            parent = next(iter(entry.parents), None)
            header = {"path": entry.path, "parent": parent, "upload": upload_id}
            frame = encode_frame(header | {"hash": hash_content(entry.content or b"")}, b"")
            reply = self.recorder.send_request(node, "POST", "/v1/stage", frame, FRAMES_TYPE)
            return self.load.commit_staged(node, key, [entry], reply)
        return None

    def upload_content(self, node: Node, entry: Entry) -> str | None:
        """Creates an upload, sometimes with a wrong size or no parent, cuts it and resumes it."""
        content, upload_id = entry.content or b"", uuid.uuid4().hex
        size = len(content) + random.choice([0, 0, 0, 0, -1, 1000])
        parents = entry.parents[:1] if random.random() < 0.8 else []
        target = build_target("uploads", upload_id, path=entry.path, size=size, parent=parents)
        if self.record_offset(self.recorder.send_request(node, "PUT", target), 0, 0) is None:
            return None
        first_end, cut_end = sorted(random.sample(range(1, len(content)), 2))
        reply = self.append_bytes(node, upload_id, content[:first_end], 0, first_end)
        if self.record_offset(reply, first_end, first_end) is None:
            return None
        reply = self.append_bytes(node, upload_id, content, first_end, cut_end)
        self.recorder.record_reply(reply, "aborted_append")
        reply = self.recorder.send_request(node, "GET", build_target("uploads", upload_id))
        if (offset := self.record_offset(reply, first_end, cut_end)) is None:
            return None
        offset = random.choice([offset, offset // 2])
        reply = self.append_bytes(node, upload_id, content, offset, len(content))
        is_complete = self.record_offset(reply, len(content), len(content)) is not None
        return upload_id if is_complete else None

    def append_bytes(
        self, node: Node, upload_id: str, content: bytes, offset: int, end: int
    ) -> Reply:
        """Announces `content` from `offset`, and closes the connection if `end` is before its end."""
        target = build_target("uploads", upload_id, offset=offset)
        transfer = choose_transfer(end - offset, awaits_reply=end == len(content))
        return self.recorder.send_request(
            node, "PATCH", target, content[offset:], transfer=transfer
        )

    def record_offset(self, reply: Reply, offset_min: int, offset_max: int) -> int | None:
        document: Json = reply.parse_json() if reply.status in (200, 201) else {}
        offset: int | None = document.get("offset")
        self.recorder.record_reply(reply, "upload", offset=offset, bounds=[offset_min, offset_max])
        return offset
