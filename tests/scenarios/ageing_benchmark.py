"""Ages a depot at two sizes, ten times apart, and compares the work of each request and recovery.

Usage: ageing_benchmark.py [SCALE]. The larger history has SCALE times `FULL_COUNTS`; the default is 1.

Work is the number of the nodes' reads from their files while no cache is on, so it does not depend on
the machine's load. CPU time is printed beside it, since it also shows work in memory. Node a1 has taken
the history live, and b1 has been rebuilt from it. The exit status is 1 if any work grows faster than
its limit.
"""

import itertools
import json
import re
import shutil
import signal
import sys
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import Cluster

FULL_COUNTS = {
    "versions": 1000,
    "deletions": 100_000,
    "conflicts": 100_000,
    "branches": 3000,
    "tags": 15_000,
    "shelves": 15_000,
    "locks": 150_000,
    "tokens": 95_000,
    "revocations": 95_000,
    "purges": 1000,
}
FILE_COUNT, BATCH_LENGTH, THREAD_COUNT, REPEAT_COUNT = 1000, 10_000, 16, 3
SIZE_FACTOR = 10
# Allows for background work, and for searches that are logarithmic in the history.
GROWTH_MARGIN = 3
# Without this bound, a lookup that became linear would raise every limit by as much.
LOOKUP_FACTOR_MAX = 3
# Less work than this counts as this much.
READ_COUNT_MIN = 50
CACHE_KEYS = ["catalog_cache_bytes", "content_index_cache_bytes", "version_cache_bytes"]
CACHE_BYTES = 64_000_000
# A short memtable, because its entries cost no reads.
SETTINGS = ["memtable_bytes=1000000", *(f"{key}={CACHE_BYTES}" for key in CACHE_KEYS)]


class Depot:
    def __init__(self, cluster):
        self.cluster, self.node, self.serial_numbers = cluster, "a1", itertools.count()
        template = self.send_request("PUT", "/v1/files/game/template", b"level")
        self.source = {"copy": {"path": template["path"], "id": template["id"]}}

    def send_request(self, method, target, body=None):
        headers = {} if method == "GET" else {"Idempotency-Key": uuid.uuid4().hex}
        for _ in range(100):
            status, reply = self.cluster.send_request(
                method, target, body, self.node, None, headers
            )
            if status not in (503, 504):
                break
            time.sleep(0.2)
        assert status < 300, f"{method} {target}: status={status} {reply}"
        return reply

    def save_versions(self, paths, parents=None, source=None, query="", **fields):
        """Returns the ids of the new versions."""
        entries = [
            {"path": path, "parents": list(ids), "source": source or self.source}
            for path, ids in zip(paths, parents or itertools.repeat(()), strict=False)
        ]
        reply = self.send_request("POST", f"/v1/changes{query}", {"entries": entries, **fields})
        return [version["id"] for version in reply["versions"]]

    def get_head_id(self, path):
        return self.send_request("GET", f"/v1/heads/{path}")["heads"][0]["id"]

    def get_position(self):
        return self.send_request("GET", "/v1/position?prefix=game/")["number"]

    def create_name(self, directory):
        return f"{directory}/{next(self.serial_numbers)}"

    def edit_file(self, path, **fields):
        self.save_versions([path], [[self.get_head_id(path)]], **fields)

    def create_branch(self):
        branch = self.create_name("game/task")
        self.send_request("POST", "/v1/branches", {"source": "game/main", "destination": branch})
        return branch

    def merge_new_branch(self):
        branch = self.create_branch()
        self.edit_file(f"{branch}/live/0001")
        number = self.get_position()
        merge = {"source": branch, "number": number}
        merge |= {"destination": "game/main", "destination_number": number}
        self.edit_file("game/main/live/0001", merge=merge)
        return branch

    def create_tag(self, prefix="game/main/live/"):
        name = self.create_name("game/build")
        self.send_request("PUT", f"/v1/tags/{name}", {"prefix": prefix})
        return name

    def create_and_delete_shelf(self):
        entries = [{"path": self.create_name("game/main/shelved"), "source": self.source}]
        reply = self.send_request("POST", "/v1/changes?shelve=true", {"entries": entries})
        self.send_request("DELETE", f"/v1/shelves/{reply['versions'][0]['shelf']['name']}")

    def lock_and_release(self, paths):
        grant = self.send_request("POST", "/v1/locks", {"paths": paths, "workspace": "w"})["grant"]
        locks = [{"path": path, "grant": grant} for path in paths]
        self.send_request("POST", "/v1/locks/release", {"locks": locks})

    def create_token(self):
        return self.send_request("POST", "/v1/tokens", {"user": "build", "read": ["game/"]})

    def revoke_token(self):
        self.send_request("DELETE", f"/v1/tokens/{uuid.uuid4().hex}")

    def save_and_purge(self):
        path = self.create_name("game/secret")
        version = self.send_request("PUT", f"/v1/files/{path}", path.encode())
        request = {"path": path, "versions": [version["id"]], "reason": "a key"}
        self.send_request("POST", "/v1/purges", request)


def list_batches(directory, count):
    paths = [f"{directory}/{index // 100:04}/{index:06}" for index in range(count)]
    return [paths[start : start + BATCH_LENGTH] for start in range(0, count, BATCH_LENGTH)]


def repeat_in_parallel(action, count):
    with ThreadPoolExecutor(THREAD_COUNT) as pool:
        return list(pool.map(lambda _: action(), range(count)))


def age_depot(depot, counts):
    """Returns an early number, a branch and a tag. `game/main` has as many live files at any size."""
    paths = [f"game/main/live/{index:04}" for index in range(FILE_COUNT)]
    ids = depot.save_versions(paths)
    early_number, branch = depot.get_position(), depot.create_branch()
    tag = depot.create_tag()
    for _ in range(counts["purges"]):
        depot.save_and_purge()
    for _ in range(counts["versions"]):
        ids = depot.save_versions(paths, zip(ids))
    for paths in list_batches("game/main/deleted", counts["deletions"]):
        depot.save_versions(paths, zip(depot.save_versions(paths)), "deletion")
    for paths in list_batches("game/main/resolved", counts["conflicts"]):
        heads = zip(depot.save_versions(paths), depot.save_versions(paths), strict=True)
        depot.save_versions(paths, heads, "deletion")
    for paths in list_batches("game/main/locked", counts["locks"]):
        depot.lock_and_release(paths)
    for _ in range(counts["branches"]):
        depot.merge_new_branch()
    repeat_in_parallel(depot.create_tag, counts["tags"])
    repeat_in_parallel(depot.create_and_delete_shelf, counts["shelves"])
    repeat_in_parallel(depot.create_token, counts["tokens"])
    repeat_in_parallel(depot.revoke_token, counts["revocations"])
    return early_number, branch, tag


def list_probes(depot, early_number, branch, tag):
    """Returns each request's action, and whether what it must check or return grows with the history."""
    number, path = depot.get_position(), "game/main/live/0002"
    reference = {"path": path, "id": depot.get_head_id(path)}
    feed_cursor = depot.send_request("GET", "/v1/list?prefix=game/main/live/")["feed_cursor"]
    constant_targets = {
        "heads": f"/v1/heads/{path}",
        "inherited heads": f"/v1/heads/{branch}/live/0002",
        "file": f"/v1/files/{path}",
        "log page": f"/v1/log/{path}?limit=10",
        "list": "/v1/list?prefix=game/main/live/",
        "list of an early branch": f"/v1/list?prefix={branch}/",
        "list of conflicts": "/v1/list?prefix=game/main/live/&conflicts=true",
        "feed": f"/v1/feed?prefix=game/main/live/&cursor={feed_cursor}",
        "position": "/v1/position?prefix=game/",
        "changes page": "/v1/changes?prefix=game/main/&limit=10",
        "change": f"/v1/changes/{early_number}?prefix=game/",
        "early tree": f"/v1/tree?prefix=game/main/live/&number={early_number}",
        "last tree": f"/v1/tree?prefix=game/main/live/&number={number}",
        "tree page": f"/v1/tree/pages?prefix=game/main/live/&number={number}",
        "tree base": "/v1/tree/base?prefix=game/main/",
        "short diff": f"/v1/diff?prefix=game/main/&from={number - 1}&to={number}",
        "tag": f"/v1/tags/{tag}?prefix=game/main/live/",
        "tags page": "/v1/tags?limit=10",
        "one branch": f"/v1/branches?prefix={branch}/",
        "ancestry of an early branch": f"/v1/ancestry?directory={branch}&number={number}",
        "locks": "/v1/locks?prefix=game/",
        "shelves": "/v1/shelves?prefix=game/",
        "whoami": "/v1/whoami",
        "issue time": "/v1/issue-time",
        "status": "/v1/status",
        "lag": "/v1/lag",
        "inspect": f"/v1/inspect/{path}",
    }
    linear_targets = {
        "list with deleted files": "/v1/list?prefix=game/main/&deleted=true&limit=10000",
        "branches": "/v1/branches?prefix=game/",
        "ancestry of main": f"/v1/ancestry?directory=game/main&number={number}",
        "purges": "/v1/purges",
        "tokens": "/v1/tokens",
    }

    def bind_request(*arguments):
        return lambda: depot.send_request(*arguments)

    constant_actions = {
        "idle second": lambda: time.sleep(1),
        "poll": bind_request("POST", "/v1/poll", {"prefix": "game/main/", "paths": [path]}),
        "verify": bind_request("POST", "/v1/verify", {"versions": [reference]}),
        "save": lambda: depot.edit_file("game/main/live/0003"),
        "save in a branch": lambda: depot.edit_file(f"{branch}/live/0003"),
        "create branch": depot.create_branch,
        "branch, save and merge": depot.merge_new_branch,
        "create tag": depot.create_tag,
        "create tag beside deleted files": lambda: depot.create_tag("game/main/"),
        "shelve and delete": depot.create_and_delete_shelf,
        "lock and release": lambda: depot.lock_and_release([path]),
        "create token": depot.create_token,
        "revoke token": depot.revoke_token,
        "revoke user": bind_request("DELETE", "/v1/user-tokens/kim"),
        "save and purge": depot.save_and_purge,
    }
    probes = {name: (bind_request("GET", text), False) for name, text in constant_targets.items()}
    probes |= {name: (bind_request("GET", text), True) for name, text in linear_targets.items()}
    return probes | {name: (action, False) for name, action in constant_actions.items()}


def read_usage(cluster):
    """Returns the number of reads and the CPU time in ms of all nodes."""
    read_count = cpu_ms = 0
    for node in cluster.nodes.values():
        read_count += int(Path(f"/proc/{node['pid']}/io").read_text().split()[5])
        # Linux's id of the CPU clock of a process.
        cpu_ms += 1000 * time.clock_gettime(~node["pid"] << 3 | 2)
    return read_count, cpu_ms


def measure_work(cluster, action):
    initial_usage = read_usage(cluster)
    action()
    return [end - start for start, end in zip(initial_usage, read_usage(cluster), strict=True)]


def wait_until_converged(cluster):
    assert cluster.wait_for_convergence(timeout_s=1800), "the nodes did not converge"


def measure_request(cluster, action):
    """Waits first for the background work of earlier requests, such as the erasure after a purge."""
    wait_until_converged(cluster)
    return measure_work(cluster, action)


def measure_recovery(cluster, name, erases_disk):
    cluster.stop_node(name, signal.SIGTERM)
    if erases_disk:
        shutil.rmtree(cluster.nodes[name]["data_directory"])
    cluster.start_node(name)
    return measure_work(cluster, lambda: wait_until_converged(cluster))


def disable_caches(node):
    path = Path(node["command"][-1])
    text = path.read_text().replace(f"_cache_bytes = {CACHE_BYTES}", "_cache_bytes = 0")
    path.write_text(re.sub(r"tree_cache_bytes = \d+", "tree_cache_bytes = 0", text))


def measure_history(scale):
    """Returns the work of each probe at each node, with whether that may grow."""
    counts = {name: max(1, int(count * scale)) for name, count in FULL_COUNTS.items()}
    print(f"ageing with {json.dumps(counts)}", file=sys.stderr)
    results = {}
    with Cluster(*(f"--set={setting}" for setting in SETTINGS), site_count=2) as cluster:
        wait_until_converged(cluster)
        depot = Depot(cluster)
        references = age_depot(depot, counts)
        wait_until_converged(cluster)
        for name, node in cluster.nodes.items():
            disable_caches(node)
            results["restart", name] = (measure_recovery(cluster, name, False), True)
        results["rebuild", "b1"] = (measure_recovery(cluster, "b1", True), True)
        for depot.node in cluster.nodes:
            for name in cluster.nodes:
                measure_recovery(cluster, name, False)
            for name, (action, may_grow) in list_probes(depot, *references).items():
                samples = [measure_request(cluster, action) for _ in range(REPEAT_COUNT)]
                results[name, depot.node] = (list(map(min, *samples)), may_grow)
    return results


def main():
    scale = float(sys.argv[1]) if len(sys.argv) > 1 else 1
    small_results, large_results = measure_history(scale / SIZE_FACTOR), measure_history(scale)
    print("| work | node | reads, small | large | CPU ms, small | large | |\n|-|-|-:|-:|-:|-:|-|")
    failure_count = 0
    for (name, node), ((small_count, small_ms), may_grow) in sorted(small_results.items()):
        (large_count, large_ms), _ = large_results[name, node]
        # Each lookup reads every run of an index, and their number is logarithmic in its size.
        lookup_factor = large_results["heads", node][0][0] / small_results["heads", node][0][0]
        lookup_factor = min(max(lookup_factor, 1), LOOKUP_FACTOR_MAX)
        growth_max = lookup_factor * GROWTH_MARGIN * SIZE_FACTOR**may_grow
        count_max = max(small_count, READ_COUNT_MIN) * growth_max
        verdict = "grows too fast" if large_count > count_max else ""
        failure_count += bool(verdict)
        print(
            f"| {name} | {node} | {small_count} | {large_count} "
            f"| {small_ms:.1f} | {large_ms:.1f} | {verdict} |"
        )
    return int(failure_count > 0)


if __name__ == "__main__":
    sys.exit(main())
