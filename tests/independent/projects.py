"""The load of branches, merges, shelves, mounts, a proxy and access rules, and its audit."""

import signal
import time
from functools import partial
from pathlib import Path

import queries
from access_users import run_access_round
from commands import Commands
from farm_users import Farm, Proxy, ProxyLoad
from load import DEPOTS, Loop
from numbers_load import NumbersLoad
from project_model import BULK_PREFIX, Tree, summarize_tree
from project_users import Developer
from purges import PurgeLoad
from recorder import Json, Node, Recorder, build_target, decode_frames, hash_content

PROXY_KILL_PAUSE_S = 20
BATCH_SIZE = 1000
BATCH_CONTENT_BYTES_MAX = 1 << 20


def run_projects(commands: Commands, directory: Path, key_directory: Path | None) -> None:
    load, directory = commands.load, directory.resolve()
    proxy = Proxy(commands, directory / "proxy", key_directory)
    proxy_load = ProxyLoad(load, proxy)

    def stop_operations(*_: object) -> None:
        load.stop_operations()
        proxy_load.stop_operations()

    signal.signal(signal.SIGTERM, stop_operations)
    has_bulk = commands.site == load.recorder.nodes[0].site
    developers = [Developer(commands, directory, is_bulk) for is_bulk in (has_bulk, False)]
    purges = PurgeLoad(proxy_load)
    loops: list[Loop] = [(developer.run_step, 0.3) for developer in developers]
    loops += [
        (Farm(commands, proxy, directory / "farm", developers).run_build, 0.5),
        (partial(run_access_round, commands, proxy, directory / "access"), 0.5),
        (proxy.restart_process, PROXY_KILL_PAUSE_S),
        (proxy_load.edit_file, 0.3),
        (proxy_load.save_group, 1),
        (proxy_load.read_old_version, 0.3),
        (proxy_load.read_recent_batch, 0.3),
        (proxy_load.exercise_token, 5),
        (partial(proxy_load.list_depot, f"{DEPOTS[0]}/"), 1),
        (NumbersLoad(proxy_load).read_position, 0.5),
        (purges.edit_file, 1),
        (purges.purge_recent_version, 4),
    ]
    try:
        time.sleep(1)
        load.run_loops(loops)
        proxy.scan_cache()
    finally:
        proxy.stop_process()


class ProjectAudit:
    """Reads the tree of every step through one node, and each of their contents once."""

    def __init__(self, recorder: Recorder, node: Node) -> None:
        self.recorder, self.node = recorder, node
        self.hashes: dict[str, str] = {}
        self.stored_hashes: dict[str, str] = {}

    def read_contents(self, versions: list[Json]) -> None:
        entries = [{"path": version["path"], "id": version["id"]} for version in versions]
        small = [e for e, v in zip(entries, versions) if v["size"] <= BATCH_CONTENT_BYTES_MAX]
        reply = self.recorder.send_request(self.node, "POST", "/v1/read", {"entries": small})
        for header, payload in decode_frames(reply.body if reply.status == 200 else b""):
            if "failure" not in header["result"]:
                self.hashes[small[header["index"]]["id"]] = hash_content(payload)
        for entry in (entry for entry in entries if entry["id"] not in self.hashes):
            target = build_target("files", entry["path"], version=entry["id"])
            reply = self.recorder.send_request(self.node, "GET", target)
            self.recorder.record_reply(reply, "project_read", name=target)
            if reply.status == 200:
                self.hashes[entry["id"]] = hash_content(reply.body)
        reply = self.recorder.send_request(self.node, "POST", "/v1/verify", {"versions": entries})
        contents = {
            result["id"]: site["content"]
            for result in (reply.parse_json()["results"] if reply.status == 200 else [])
            for site in result["sites"]
            if site["site"] == self.node.site and site["content"] and not site["failure"]
        }
        self.stored_hashes |= {i: content["hash"] for i, content in contents.items()}
        self.recorder.record_reply(
            reply, "project_read", depths=[content["depth"] for content in contents.values()]
        )

    def hash_versions(self, files: dict[str, list[Json]]) -> Tree:
        """A hash counts only if the file has one head, and the site also rebuilds it by itself."""
        versions = [v for heads in files.values() for v in heads if v["id"] not in self.hashes]
        for offset in range(0, len(versions), BATCH_SIZE):
            self.read_contents(versions[offset : offset + BATCH_SIZE])
        tree: Tree = {}
        for path, heads in files.items():
            value = self.hashes.get(heads[0]["id"])
            is_stored = len(heads) == 1 and value == self.stored_hashes.get(heads[0]["id"])
            tree[path] = value if is_stored else None
        return tree

    def read_step(self, step: Json, has_bulk: bool) -> None:
        root = f"{step['prefix']}/"
        query = {"prefix": root + ("" if has_bulk else "work/"), "number": step["number"]}
        reply, pages = queries.read_pages(self.recorder, self.node, "tree", "", **query)
        files = {f["path"].removeprefix(root): f["heads"] for page in pages for f in page["files"]}
        fields = {"project": step["project"], "index": step["index"], "reader": "audit"}
        if "shelf" in step:
            shelf = self.recorder.send_request(
                self.node, "GET", build_target("shelves", step["shelf"])
            )
            self.recorder.record_reply(shelf, "read_shelf", name=step["shelf"])
            if shelf.status != 200:
                return
            for file in shelf.parse_json()["files"]:
                files.pop(file["path"].removeprefix(root), None)
                if not file["deleted"]:
                    files[file["path"].removeprefix(root)] = [
                        file | {"path": file["shelf"]["path"]}
                    ]
        fields["omitted_prefix"] = None if has_bulk else BULK_PREFIX
        tree = summarize_tree(self.hash_versions(files))
        self.recorder.record_reply(reply, "project_tree", tree=tree, **fields)


def audit_projects(recorder: Recorder, node: Node, load_events: list[Json]) -> None:
    """Reads `bulk/` only where a step has changed it, and at the last step of each branch."""
    audit = ProjectAudit(recorder, node)
    steps = [event for event in load_events if event["kind"] == "project_step"]
    last_steps = {step["prefix"]: step for step in steps}
    for step in steps:
        audit.read_step(step, step is last_steps[step["prefix"]] or "bulk" in step.get("keys", []))
