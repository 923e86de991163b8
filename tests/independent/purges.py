"""Purges versions in the middle of delta chains under load, and checks what a purge promises."""

import random
import re
import time
from pathlib import Path

import queries
from history import (
    CLOCK_SKEW_S,
    LARGE_DEPOT,
    PROXY_SUFFIX,
    SMALL_DEPOT,
    History,
    Violations,
    describe_event,
)
from load import PURGED_DEPOT, Load
from recorder import Json, Recorder

# Each content starts with a marker that no other version has, and that does not compress.
MARKER_PREFIX = bytes.fromhex("9d41f7c2086be35a")
MARKER_BYTES = 24
SIZE_WEIGHTS = {4096: 10, 300_000: 10, 4_500_000: 1}
# A node that was disconnected learns of a purge within this time after its return.
RECONNECTION_S = 10
PURGED_ASSET_COUNT = 40


class PurgeLoad:
    def __init__(self, load: Load) -> None:
        self.load = load
        self.recorder = load.recorder
        self.markers: dict[tuple[str, str], str] = {}

    def edit_file(self) -> None:
        size = random.choices(list(SIZE_WEIGHTS), list(SIZE_WEIGHTS.values()))[0]
        path = f"{PURGED_DEPOT}/file{size}-{random.randrange(2)}"
        if entry := self.load.prepare_edit(path, size):
            marker = MARKER_PREFIX + random.randbytes(MARKER_BYTES - len(MARKER_PREFIX))
            entry.content = marker + (entry.content or b"")[MARKER_BYTES:]
            for version_id in self.load.save_entries([entry]):
                self.markers[entry.path, version_id] = marker.hex()

    def purge_recent_version(self) -> None:
        """The version may be a head, or the base of saves that are in flight at other sites."""
        for key in random.sample(list(self.markers)[-6:], min(1, len(self.markers))):
            self.purge_version(*key, self.markers.pop(key))

    def purge_assets(self) -> None:
        """Purges versions that workspaces saved, which are bases of token deltas and of copies."""
        for depot in (SMALL_DEPOT, LARGE_DEPOT):
            node, prefix = self.load.choose_node(), f"{depot}/"
            files, _ = queries.read_listing(self.recorder, node, prefix, 1000) or ({}, "")
            logs = [queries.read_log(self.recorder, node, path, 1000) for path in files]
            versions = [version for log in logs for version in log if version["size"]]
            for version in random.sample(versions, min(PURGED_ASSET_COUNT, len(versions) // 5)):
                self.purge_version(version["path"], version["id"], None)

    def purge_version(self, path: str, version_id: str, marker: str | None) -> None:
        """Repeats the purge until it is confirmed, and then reads the version at three nodes."""
        # These reads fill the caches of a node and of a proxy.
        node = self.load.choose_node()
        content = queries.read_content(self.recorder, node, path, version_id)
        if content and len(content) < 1 << 20:
            queries.read_batch(self.recorder, node, [{"path": path, "id": version_id}])
        body = {"path": path, "versions": [version_id], "reason": "independent check"}
        while time.time() < self.load.deadline:
            reply = self.recorder.send_request(self.load.choose_node(), "POST", "/v1/purges", body)
            sites = reply.parse_json().get("unconfirmed_nodes", {}) if reply.status == 201 else {}
            fields = {"marker": marker, "unconfirmed": [n for site in sites for n in sites[site]]}
            self.recorder.record_reply(reply, "purge", id=version_id, **fields)
            if reply.status == 201:
                for _ in range(3):
                    node = self.load.choose_node(is_local=False)
                    queries.read_content(self.recorder, node, path, version_id)
                return
            time.sleep(0.5)


def scan_directories(recorder: Recorder, directories: list[Path], **fields: float) -> None:
    """Records the markers in the files of a node that reports that it has erased every purge."""
    suffix_length = MARKER_BYTES - len(MARKER_PREFIX)
    pattern = re.compile(re.escape(MARKER_PREFIX) + b".{%d}" % suffix_length, re.DOTALL)
    for directory in directories:
        for file in filter(Path.is_file, directory.rglob("*")):
            if markers := [marker.hex() for marker in pattern.findall(file.read_bytes())]:
                recorder.write_event(
                    {"kind": "scan", "file": str(file), "markers": markers, **fields}
                )


def was_disconnected(history: History, purge: Json, read: Json) -> bool:
    """Only a node that the purge's reply names may still serve the content."""
    nodes = {read["node"]}
    if read["node"].endswith(PROXY_SUFFIX):
        nodes = {node for node, site in history.node_sites.items() if site == read["site"]}
    return any(
        nodes.intersection(purge["unconfirmed"], fault["nodes"])
        and fault["start"] < purge["end"]
        and read["start"] < fault["end"] + RECONNECTION_S
        for fault in history.get_events("disconnected")
    )


def check_purges(history: History) -> Violations:
    """A purged content is refused by every connected node and erased; no other is refused."""
    for event in history.replies:
        refused_ids = [i for i, error in event.get("failures", []) if error == "purged"]
        # `check_access_rules` decides whether a probe may be refused.
        if event.get("error") == "purged" and event["kind"] != "access_probe":
            refused_ids.append(event.get("id"))
        for version_id in refused_ids:
            if not history.may_be_purged(version_id, event["end"]):
                yield f"{version_id} was refused without a purge: {describe_event(event)}"
        for version_id, _ in event.get("hashes", []):
            purge = history.purges.get(version_id)
            is_purged = purge and purge["end"] + CLOCK_SKEW_S < event["start"]
            if purge and is_purged and not was_disconnected(history, purge, event):
                yield f"{version_id} was read after its purge: {describe_event(event)}"
    for event in history.get_events("purge"):
        if 400 <= event["status"] < 500:
            yield f"a valid purge was refused: {describe_event(event)}"
    purge_ends = {purge["marker"]: purge["end"] for purge in history.purges.values()}
    for scan in history.get_events("scan"):
        for marker in purge_ends.keys() & scan["markers"]:
            if purge_ends[marker] < scan.get("purged_before", float("inf")):
                yield f"{scan['file']} still has the purged marker {marker}"
