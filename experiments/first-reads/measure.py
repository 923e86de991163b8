#!/usr/bin/env python3
"""Times the `sync` of a first version at each other site, from the moment at which it has a number there.

Three sites of three nodes run with 80 ms and 1 Gbit/s. Cells are the median ms of the sync at sites b and
c, and of a later clone.
"""

import argparse
import json
import os
import shutil
import statistics
import subprocess
import tempfile
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path


class Cluster:
    def __init__(self, binary: Path, root: Path):
        self.binary, self.root = binary, root
        self.token = (root / "cluster" / "admin.token").read_text().strip()
        nodes = json.loads((root / "cluster" / "cluster.json").read_text())["nodes"]
        self.urls = {node["site"]: node["url"] for node in nodes}

    def run_command(self, site: str, name: str, *arguments: str) -> float:
        directory = self.root / "workspaces" / name
        directory.mkdir(parents=True, exist_ok=True)
        variables = {
            "HOME": str(self.root / "workspaces" / f"{name}-home"),
            "DELTASTORE_URL": self.urls[site],
            "DELTASTORE_TOKEN": self.token,
        }
        start_time = time.monotonic()
        command = [self.binary, *arguments]
        subprocess.run(command, cwd=directory, env=variables, check=True, stdout=subprocess.DEVNULL)
        return 1000 * (time.monotonic() - start_time)

    def follow_depot(self, site: str, depot: str) -> float:
        url = (
            f"{self.urls[site]}/v1/changes?prefix={depot}/&after=1&oldest_first=true&wait_ms=20000"
        )
        request = urllib.request.Request(url, headers={"Authorization": f"Bearer {self.token}"})
        with urllib.request.urlopen(request) as reply:
            assert json.load(reply)["changes"]
        return self.run_command(site, site, "sync")

    def measure_version(self, source: Path, depot: str) -> list[float]:
        workspaces = self.root / "workspaces"
        self.run_command("a", "a", "init", depot)
        (workspaces / "a" / "first").write_text("first")
        self.run_command("a", "a", "save", "-m", "first")
        time.sleep(0.4)
        for site in "bc":
            self.run_command(site, site, "clone", depot, ".")
        content = source.read_bytes() + os.urandom(16)
        (workspaces / "a" / source.parent.name).write_bytes(content)
        with ThreadPoolExecutor() as pool:
            syncs = [pool.submit(self.follow_depot, site, depot) for site in "bc"]
            times = [self.run_command("a", "a", "save", "-m", "second")]
            times += [sync.result() for sync in syncs]
        for site in "bc":
            assert (workspaces / site / source.parent.name).read_bytes() == content
        times.append(self.run_command("c", "later", "clone", depot, "."))
        shutil.rmtree(workspaces)
        return times


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("sources", nargs="+", type=Path, help="files of the form NAME/0000")
    parser.add_argument("--runs", type=int, default=3)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as root:
        command = [options.binary, "dev", "--dir", f"{root}/cluster"]
        command += ["--wan-rtt-ms", "80", "--wan-mbit-s", "1000"]
        with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
            try:
                assert process.stdout and process.stdout.readline()
                cluster = Cluster(options.binary, Path(root))
                for index, source in enumerate(options.sources):
                    depots = (f"depot-{index}-{run}" for run in range(options.runs))
                    rows = [cluster.measure_version(source, depot) for depot in depots]
                    medians = map(statistics.median, zip(*rows, strict=True))
                    limit_ms = 50 + source.stat().st_size / 500_000
                    text = "save={:.0f} b={:.0f} c={:.0f} later={:.0f}".format(*medians)
                    print(f"{source.parent.name:24} limit={limit_ms:.0f} {text}", flush=True)
            finally:
                process.terminate()


if __name__ == "__main__":
    main()
