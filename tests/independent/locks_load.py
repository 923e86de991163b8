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
        change = self.save_files(paths, grant["number"])
        hold = {"kind": "hold", "paths": paths, "start": start, "end": time.time(), "key": key}
        self.recorder.write_event(hold | {"number": grant["number"], "change": change})
        locks = [{"path": path, "grant": grant["grant"]} for path in paths]
        # A second release is a delayed one, which must not end the next holder's lock.
        for _ in range(random.choice([1, 1, 2])):
            body = {"locks": locks, "saved_change": change}
            self.repeat_request("unlock", "/v1/locks/release", uuid.uuid4().hex, body)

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
            reply = self.load.send_file(peer, key, entry, self.other_token)
            recorder.record_reply(reply, "locked_save", key=key, expected_status=423)

    def repeat_request(self, kind: str, target: str, key: str, body: Json, **fields: Any) -> Json:
        """Repeats a request, through any site, until it has an outcome or the load ends."""
        node = self.load.choose_node()
        while time.time() < self.load.deadline:
            reply = self.recorder.send_request(node, "POST", target, body, {"Idempotency-Key": key})
            document = reply.parse_json() if 200 <= reply.status < 300 else {}
            self.recorder.record_reply(reply, kind, key=key, grant=document.get("grant"), **fields)
            if 200 <= reply.status < 500:
                return document
            time.sleep(0.2)
            node = self.load.choose_node(is_local=False)
        return {}

    def save_files(self, paths: list[str], number: int) -> str | None:
        """Saves on top of the tree at `number`, and returns the id of the change."""
        tree = NumbersLoad(self.load).read_tree(self.load.choose_node(), LOCKED_DEPOT, number)
        if tree is None:
            return None
        ids = self.load.save_entries(
            [Entry(p, tree.get(p, []), random.randbytes(99)) for p in paths]
        )
        versions = reversed(self.load.saved_versions) if ids else ()
        return next((version["change"] for version in versions if version["id"] in ids), None)
