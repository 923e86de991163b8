"""Requests that the depot log answers: numbers, times, trees and the owners of tag names."""

import random
import time
from datetime import UTC, datetime
from typing import Any

import queries
from history import WORKSPACE_DEPOT_PREFIX, get_depot
from load import DEPOTS, Entry, Load
from recorder import Json, Node, Recorder, Reply, build_target

TAG_INTERVAL_S = 2


def format_time(unix_time: float) -> str:
    return datetime.fromtimestamp(unix_time, UTC).isoformat()


def read_changes(recorder: Recorder, node: Node, depot: str, **query: Any) -> int | None:
    """Records one page of changes, and returns the next page's `before`."""
    reply = recorder.send_request(node, "GET", build_target("changes", prefix=f"{depot}/", **query))
    page: Json = reply.parse_json() if reply.status == 200 else {}
    changes = [
        [change["number"], change["id"], datetime.fromisoformat(change["time"]).timestamp()]
        for change in page.get("changes", [])
    ]
    numbers = [change["number"] for change in page.get("changes", []) if change["is_incomplete"]]
    recorder.record_reply(
        reply, "changes", depot=depot, changes=changes, incomplete_numbers=numbers
    )
    return page.get("next")


class NumbersLoad:
    def __init__(self, load: Load) -> None:
        self.load = load
        self.recorder = load.recorder

    def read_position(self) -> None:
        """Reads the position of the present, a time or a change, and then the tree there."""
        depot, node = random.choice(DEPOTS), self.load.choose_node()
        fields: Json = {}
        if random.random() < 0.4:
            fields = {"at": round(time.time() - random.choice([-0.5, 0, 0.3, 2, 30]), 3)}
        elif random.random() < 0.4 and self.load.saved_versions:
            version = self.load.saved_versions[-1]
            depot, fields = get_depot(version["path"]), {"change": version["change"]}
        query = {"at": format_time(fields["at"])} if "at" in fields else fields
        target = build_target("position", prefix=f"{depot}/", **query)
        reply = self.recorder.send_request(node, "GET", target)
        position = reply.parse_json() if reply.status == 200 else {}
        self.recorder.record_reply(reply, "position", depot=depot, **fields, **position)
        if number := position.get("number"):
            number = random.choice([number, random.randint(1, number)])
            self.read_tree(self.load.choose_node(is_local=False), depot, number)
            self.read_difference(node, depot, random.randint(max(1, number - 20), number), number)
        read_changes(self.recorder, node, depot, limit=10)

    def read_tree(self, node: Node, depot: str, number: int) -> dict[str, list[str]] | None:
        query = {"prefix": f"{depot}/", "number": number, "deleted": "true", "limit": 16}
        reply, pages = queries.read_pages(self.recorder, node, "tree", "", **query)
        tree = {f["path"]: [h["id"] for h in f["heads"]] for page in pages for f in page["files"]}
        self.recorder.record_reply(reply, "tree", depot=depot, number=number, tree=tree)
        return tree if pages else None

    def read_difference(self, node: Node, depot: str, first: int, last: int) -> None:
        query = {"prefix": f"{depot}/", "from": first, "to": last}
        reply, pages = queries.read_pages(self.recorder, node, "diff", "", **query)
        sides = {
            file["path"]: [[head["id"] for head in file[side]] for side in ("from", "to")]
            for page in pages
            for file in page["files"]
        }
        self.recorder.record_reply(reply, "diff", depot=depot, numbers=[first, last], sides=sides)

    def save_successor(self) -> None:
        """Saves a new file that names the latest acknowledged change as its predecessor."""
        versions = reversed(self.load.saved_versions)
        if not (version := next((v for v in versions if get_depot(v["path"]) in DEPOTS), None)):
            return
        path = f"{get_depot(version['path'])}/successor"
        entry = self.load.prepare_edit(path, 1024) or Entry(path, [], b"")

        def send_save(node: Node, key: str) -> Reply:
            headers = {"Idempotency-Key": key, "Deltastore-Predecessors": version["change"]}
            target = build_target("files", path, parent=entry.parents, message=key)
            reply = self.recorder.send_request(node, "PUT", target, entry.content or b"", headers)
            reply.event["predecessor"] = version["change"]
            return reply

        first_node = self.load.choose_node(is_local=False)
        self.load.save_entries([entry], send=send_save, first_node=first_node)

    def compete_for_tag(self) -> None:
        """Requests the same name at the same moment as the other sites' clients."""
        time.sleep(-time.time() % TAG_INTERVAL_S)
        name, node = f"race-{round(time.time() / TAG_INTERVAL_S)}", self.load.choose_node()
        for version in self.load.saved_versions[-1:]:
            body = {"prefix": "", "entries": [{"path": version["path"], "id": version["id"]}]}
            reply = self.recorder.send_request(node, "PUT", build_target("tags", name), body)
            self.recorder.record_reply(reply, "create_raced_tag", name=name, ids=[version["id"]])
            queries.read_tag(self.recorder, self.load.choose_node(), name, "read_raced_tag")

    def read_asset_range(self) -> None:
        """Reads a version that a workspace saved, which may be stored as a token delta."""
        prefix = f"{WORKSPACE_DEPOT_PREFIX}{random.choices(['small', 'large'], [4, 1])[0]}/"
        files, _ = queries.read_listing(self.recorder, self.load.choose_node(), prefix, 50) or (
            {},
            "",
        )
        for path in random.sample(list(files), min(1, len(files))):
            log = queries.read_log(self.recorder, self.load.choose_node(), path, 1000)
            ids = [version["id"] for version in log if not version["deleted"]]
            self.load.read_range(path, random.sample(ids, min(1, len(ids))))
