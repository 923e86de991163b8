#!/usr/bin/env python3
"""measure.py BINARY CORPUS: the CPU time of recompression and of the first rebuild, for each save.

CORPUS is a directory of <source>/<file name>/<version index>. Three sites have one node each. The
nodes are restarted for each phase, so their caches are empty. It needs Linux.
"""

import json
import os
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from typing import Any

BINARY, CORPUS = sys.argv[1], Path(sys.argv[2])
# Longer than the time after which a file is idle, plus two of the worker's pauses.
QUIET_DURATION_S = 65


@contextmanager
def start_cluster(root: Path, *settings: str) -> Iterator[Any]:
    options = ["--dir", str(root), "--nodes-per-site", "1"]
    options += [f"--set={setting}" for setting in settings]
    (root / "cluster.json").unlink(missing_ok=True)
    with subprocess.Popen([BINARY, "dev", *options], stdout=subprocess.DEVNULL) as process:
        try:
            while not (root / "cluster.json").exists():
                assert process.poll() is None
                time.sleep(0.1)
            yield json.loads((root / "cluster.json").read_text())
        finally:
            process.terminate()


def list_values(cluster: Any, field: str) -> list[Any]:
    headers = {"Authorization": f"Bearer {cluster['token']}"}
    urls = [node["url"] + "/v1/status" for node in cluster["nodes"]]
    requests = [urllib.request.Request(url, headers=headers) for url in urls]
    return [json.load(urllib.request.urlopen(request))[field] for request in requests]


def get_cpu_s(cluster: Any) -> float:
    rows = [Path(f"/proc/{node['pid']}/stat").read_text().split() for node in cluster["nodes"]]
    return sum(int(row[13]) + int(row[14]) for row in rows) / os.sysconf("SC_CLK_TCK")


def save_history(cluster: Any, directory: Path) -> int:
    url, token, parent = cluster["nodes"][0]["url"], cluster["token"], list[str]()
    environment = {**os.environ, "DELTASTORE_URL": url, "DELTASTORE_TOKEN": token}
    for file in (files := sorted(directory.iterdir())):
        command = [BINARY, "put", str(file), f"game/{directory.relative_to(CORPUS)}", *parent]
        parent = ["--parent", subprocess.check_output(command, env=environment, text=True).strip()]
    return len(files)


with tempfile.TemporaryDirectory() as directory:
    root = Path(directory) / "cluster"
    with start_cluster(root, "recompresses=false") as cluster, ThreadPoolExecutor(3) as pool:
        while not all(list_values(cluster, "last_scrub_time")):
            time.sleep(1)
        directories = filter(Path.is_dir, CORPUS.glob("*/*"))
        save_count = sum(pool.map(lambda path: save_history(cluster, path), directories))
        while any(list_values(cluster, "pending_replication")):
            time.sleep(1)
        print(f"{save_count=} saved_bytes={list_values(cluster, 'content_bytes')[0]}")
    with start_cluster(root) as cluster:
        samples = [get_cpu_s(cluster)]
        while len(samples) <= QUIET_DURATION_S or samples[-1] - samples[-40] > 1:
            time.sleep(1)
            samples.append(get_cpu_s(cluster))
        core_count = max(end - start for start, end in zip(samples, samples[20:], strict=False))
        print(f"recompression_s={(samples[-1] - samples[0]) / save_count:.3f}", end=" ")
        print(f"cores_per_node={core_count / 20 / 3:.2f}", end=" ")
        print(f"recompressed_bytes={list_values(cluster, 'content_bytes')[0]}")
    with start_cluster(root, "recompresses=false", "scrub_interval_s=30") as cluster:
        initial_s, times = get_cpu_s(cluster), list_values(cluster, "last_scrub_time")
        while set(times) & set(list_values(cluster, "last_scrub_time")):
            time.sleep(1)
        print(f"first_rebuild_s={(get_cpu_s(cluster) - initial_s) / save_count:.3f}")
