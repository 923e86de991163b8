#!/usr/bin/env python3
"""Times cold reads and saves on one content disk, alone and beside a farm and a scrub.

    measure.py encode BINARY ENCODINGS FILE_DIRECTORY...   stores each history's encodings
    measure.py fill BINARY ENCODINGS DISK RUN_COUNT        before the disk is capped
    measure.py run BINARY ENCODINGS DISK RUN_INDEX         as root, once for each index

Node a1 keeps its contents on DISK. Everything else, including the second site, is in memory.
"""

import hashlib
import json
import os
import random
import shutil
import signal
import statistics
import subprocess
import sys
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from probe import IDLE_S, count_requests

ROOT = Path(os.environ.get("TMPDIR", "/dev/shm")) / "cold-disk"
READ_COPY_COUNT = 7
# The saves of each file in the phases: alone, beside a farm, and beside a farm and a scrub.
SAVE_COUNTS = (3, 3, 3)
LOAD_DURATION_S = 21


class Cluster:
    def __init__(self, binary: str) -> None:
        self.binary, self.processes = binary, list[subprocess.Popen[bytes]]()
        if not (ROOT / "cluster.json").exists():
            options = ["--dir", str(ROOT), "--sites", "2", "--nodes-per-site", "1"]
            process = subprocess.Popen([binary, "dev", *options], stdout=subprocess.DEVNULL)
            while not (ROOT / "cluster.json").exists():
                time.sleep(0.1)
            manifest = (ROOT / "cluster.json").read_text()
            process.terminate()
            process.wait()
            (ROOT / "cluster.json").write_text(manifest)
        self.manifest = json.loads((ROOT / "cluster.json").read_text())

    def send_request(self, method: str, target: str, body: bytes | None = None) -> Any:
        headers = {"Authorization": f"Bearer {self.manifest['token']}"}
        url = self.manifest["nodes"][0]["url"] + target
        return urllib.request.urlopen(urllib.request.Request(url, body, headers, method=method))

    def start_nodes(self, disk: Path | None, scrubs: bool = False) -> float:
        """Return the seconds until a1 and its disk are ready."""
        start_time = time.time()
        for node in self.manifest["nodes"]:
            path, prefix = Path(node["command"][-1]), ""
            settings = "recompresses = false\n"
            if disk and node["name"] == "a1":
                prefix = f"content_directories = [{json.dumps(str(disk))}]\n"
                settings += "scrub_interval_s = 0\n" if scrubs else ""
            text = path.read_text().split("[settings]")[0]
            path.with_name("run.toml").write_text(f"{prefix}{text}\n[settings]\n{settings}")
            command = [self.binary, "node", "--config", str(path.with_name("run.toml"))]
            self.processes.append(subprocess.Popen(command, stderr=subprocess.DEVNULL))
        while True:
            try:
                status = json.load(self.send_request("GET", "/v1/status"))
                states = {entry["state"] for entry in status["disks"]}
                if status["state"] == "ready" and states == {"online"}:
                    return time.time() - start_time
            except OSError:
                assert time.time() < start_time + 60, "the nodes did not start"
            time.sleep(0.02)

    def stop_nodes(self) -> None:
        while self.processes:
            process = self.processes.pop()
            process.send_signal(signal.SIGKILL)
            process.wait()

    def save_version(self, path: str, parent: str | None, form: str, body: bytes) -> str:
        query = f"format={form}" + (f"&parent={parent}" if parent else "")
        return str(json.load(self.send_request("PUT", f"/v1/files/{path}?{query}", body))["id"])


def encode_histories(cluster: Cluster, encodings: Path, directories: list[str]) -> None:
    cluster.start_nodes(None)
    encodings.mkdir(parents=True, exist_ok=True)
    index: dict[str, list[tuple[str, str]]] = {}
    for directory in map(Path, directories):
        path, parent = f"game/{directory.name}", None
        for number, file in enumerate(sorted(directory.iterdir())):
            version = cluster.save_version(path, parent, "raw", content := file.read_bytes())
            query = f"version={version}" + (f"&base={parent}" if parent else "")
            reply, parent = cluster.send_request("GET", f"/v1/delta/{path}?{query}"), version
            (encodings / f"{directory.name}.{number}").write_bytes(reply.read())
            entry = (reply.headers["Deltastore-Format"], hashlib.sha1(content).hexdigest())
            index.setdefault(directory.name, []).append(entry)
    (encodings / "index.json").write_text(json.dumps(index))
    cluster.stop_nodes()
    shutil.rmtree(ROOT)


class Histories:
    def __init__(self, cluster: Cluster, encodings: Path, disk: Path) -> None:
        self.cluster, self.encodings, self.disk = cluster, encodings, disk
        self.index = json.loads((encodings / "index.json").read_text())
        heads_path = ROOT / "heads.json"
        self.heads = json.loads(heads_path.read_text()) if heads_path.exists() else {}

    def save_version(self, copy: int, name: str, number: int) -> None:
        path, body = f"game/{copy}/{name}", (self.encodings / f"{name}.{number}").read_bytes()
        form = self.index[name][number][0]
        self.heads[path] = self.cluster.save_version(path, self.heads.get(path), form, body)

    def fill_disk(self, run_count: int) -> None:
        """Store all versions but the last, so that no two links of a chain are adjacent."""
        self.disk.mkdir(parents=True)
        (self.disk / "deltastore.label").touch()
        self.cluster.start_nodes(self.disk)
        copies = range(READ_COPY_COUNT + run_count * sum(SAVE_COUNTS))
        for number in range(min(map(len, self.index.values())) - 1):
            jobs = [(copy, name, number) for copy in copies for name in self.index]
            with ThreadPoolExecutor(4) as pool:
                list(pool.map(lambda job: self.save_version(*job), jobs))
        (ROOT / "heads.json").write_text(json.dumps(self.heads))
        # The first scrub cycle, which begins after ten seconds, ends before the runs.
        time.sleep(10)
        while not json.load(self.cluster.send_request("GET", "/v1/status"))["last_scrub_time"]:
            time.sleep(1)

    def count_read_megabytes(self) -> int:
        device = self.disk.stat().st_dev
        path = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat")
        return int(path.read_text().split()[2]) * 512 // 1_000_000

    def time_request(self, kind: str, copy: int, name: str, start_time: float) -> int:
        """A `read` gets the rebuilt bytes, and a `get` is the client's download of the links."""
        time.sleep(max(0, start_time - time.time()))
        path, manifest = f"game/{copy}/{name}", self.cluster.manifest
        output_path = ROOT / f"{copy}.{name}"
        if kind == "save":
            self.save_version(copy, name, len(self.index[name]) - 1)
        elif kind == "read":
            content = self.cluster.send_request("GET", f"/v1/files/{path}").read()
        else:
            login = {"DELTASTORE_URL": manifest["nodes"][0]["url"]}
            login["DELTASTORE_TOKEN"] = manifest["token"]
            command = [self.cluster.binary, "get", path, "--output", str(output_path)]
            subprocess.run(command, env=os.environ | login, check=True, capture_output=True)
        duration_ms = round(1000 * (time.time() - start_time))
        if kind == "get":
            content = output_path.read_bytes()
            output_path.unlink()
        assert kind == "save" or hashlib.sha1(content).hexdigest() == self.index[name][-2][1]
        return duration_ms

    def evict_disk(self) -> None:
        for path in filter(Path.is_file, self.disk.rglob("*")):
            with path.open() as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    def restart_cold(self, scrubs: bool = False) -> None:
        self.cluster.stop_nodes()
        self.evict_disk()
        print(f"ready_s={self.cluster.start_nodes(self.disk, scrubs):.2f}")
        time.sleep(2)

    def measure_alone(self, save_copies: range) -> None:
        self.restart_cold()
        for name in self.index:
            for kind, copies in (
                ("read", range(4, 7)),
                ("get", range(1, 4)),
                ("save", save_copies),
            ):
                rows = []
                for copy in copies:
                    self.evict_disk()
                    time.sleep(IDLE_S)
                    before = count_requests(self.disk)
                    duration_ms = self.time_request(kind, copy, name, time.time())
                    counts = [end - start for start, end in zip(before, count_requests(self.disk))]
                    rows.append("{} ms ({}r {}w {}f)".format(duration_ms, *counts))
                print(name, kind, ", ".join(rows))

    def measure_load(self, save_copies: range, scrubs: bool) -> None:
        """Each file is used once, so every request is cold. The schedule is open-loop."""
        self.restart_cold(scrubs)
        if scrubs:
            initial_mb = self.count_read_megabytes()
            time.sleep(2)
            print(f"idle_scrub_mb_per_s={(self.count_read_megabytes() - initial_mb) / 2}")
        jobs = [("get", copy, name) for copy in range(READ_COPY_COUNT) for name in self.index]
        jobs += [("save", copy, name) for copy in save_copies for name in self.index]
        generator, before, now = random.Random(1), self.count_read_megabytes(), time.time()
        times = [now + generator.uniform(0, LOAD_DURATION_S) for _ in jobs]
        with ThreadPoolExecutor(len(jobs) + 1) as pool:
            futures = [pool.submit(self.time_request, *job, at) for job, at in zip(jobs, times)]
            while not all(future.done() for future in futures):
                time.sleep(0.5)
                self.evict_disk()
        rate = (self.count_read_megabytes() - before) / (time.time() - now)
        print(f"scrubs={scrubs} read_mb_per_s={rate:.0f}")
        for kind in ("save", "get"):
            values = sorted(f.result() for f, job in zip(futures, jobs) if job[0] == kind)
            print(f" {kind} mean={statistics.mean(values):.0f}", values)


def main() -> None:
    command, cluster, encodings = sys.argv[1], Cluster(sys.argv[2]), Path(sys.argv[3])
    try:
        if command == "encode":
            return encode_histories(cluster, encodings, sys.argv[4:])
        histories = Histories(cluster, encodings, Path(sys.argv[4]))
        if command == "fill":
            return histories.fill_disk(int(sys.argv[5]))
        start = READ_COPY_COUNT + int(sys.argv[5]) * sum(SAVE_COUNTS)
        for phase, count in enumerate(SAVE_COUNTS):
            copies, start = range(start, start + count), start + count
            if phase == 0:
                histories.measure_alone(copies)
            else:
                histories.measure_load(copies, scrubs=phase == 2)
    finally:
        cluster.stop_nodes()


if __name__ == "__main__":
    main()
