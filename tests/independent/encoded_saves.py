"""Deltas, snapshots and raw rewrites, with sizes at the limits of a holder's job queues."""

import random
from functools import partial

import queries
from encoder import encode_content
from load import Entry, Load
from recorder import Node, Reply, build_target, hash_content

MIB = 1 << 20
SIZES = [2 * MIB, 2 * MIB + 1, 3_500_000, 9_000_000, 16 * MIB, 16 * MIB + 1, 20_000_000]


class EncodedSaves:
    def __init__(self, load: Load) -> None:
        self.load = load
        self.recorder = load.recorder

    def save_file(self) -> None:
        """Edits or rewrites a file, and then reads the version through any site."""
        size = random.choice(SIZES)
        entry = self.load.prepare_edit(f"encoded/file{size}", size)
        if entry is None:
            return
        if random.random() < 0.3:
            entry.content = random.randbytes(size)
        content = entry.content or b""
        body_format, body = "raw", content
        if entry.base is not None and random.random() < 0.55:
            body_format = f"delta:{hash_content(entry.base)}"
            body = encode_content(content, entry.base)
        elif random.random() < 0.25:
            body_format, body = "snapshot", encode_content(content, None)
        send = partial(self.send_body, entry=entry, body_format=body_format, body=body)
        for version_id in self.load.save_entries([entry], send=send):
            node = self.load.choose_node(is_local=False)
            queries.read_content(self.recorder, node, entry.path, version_id)

    def send_body(
        self, node: Node, key: str, entry: Entry, body_format: str, body: bytes
    ) -> Reply | None:
        """May first send a wrong hash, often the base's. Then retries, or abandons the key."""
        target = build_target(
            "files", entry.path, parent=entry.parents, message=key, format=body_format
        )

        def put_body(content_hash: str) -> Reply:
            headers = {"Idempotency-Key": key, "Deltastore-Hash": content_hash}
            reply = self.recorder.send_request(node, "PUT", target, body, headers)
            reply.event["format"] = body_format.partition(":")[0]
            return reply

        if random.random() < 0.3:
            wrong_content = random.choice([c for c in (entry.base, b"") if c != entry.content])
            reply = put_body(hash_content(wrong_content or b""))
            self.recorder.record_reply(reply, "wrong_hash", key=key, expected_status=400)
            if random.random() < 0.5:
                return None
        return put_body(hash_content(entry.content or b""))
