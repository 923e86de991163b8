"""Times saves during a burst at one owner, and while its cores are taken or its disk stalls.

    measure_bursts.py SCRATCH HISTORY,... NAME=BINARY[,SETTING=VALUE]...

A HISTORY is a directory with 12 versions of one file. Each variant has a cluster of 2 x 3 nodes, and
they take turns. The nodes of site a have four of 16 cores each. Saves are requests with deltas that
were encoded before, so no client competes for cores. CPU time includes the handoffs.

See journal/decisions/job-transfer.md.
"""

import json
import os
import statistics
import subprocess
import sys
import threading
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from itertools import count, cycle, islice
from pathlib import Path
from typing import Any

CORES = sorted(os.sched_getaffinity(0))
# The number of saves, and the seconds between their starts.
ROUNDS = {"burst": (12, 0.0), "cores": (4, 0.3), "disk": (4, 0.3)}
DISK_STALL_S = 3
# These saves fill a third of each node's budget for transfers.
BUDGET_SAVE_COUNT = 4096
INITIAL_DEPTH, ROUND_COUNT = 5, 3
IDLE_CPU_S, IDLE_INTERVAL_S = 0.08, 0.4


@dataclass
class Edit:
    base_hash: str
    target_hash: str
    delta: bytes


@dataclass
class File:
    path: str
    head_id: str
    edits: list[Edit]


def set_cores(pid: int, cores: list[int]) -> None:
    for task in Path(f"/proc/{pid}/task").iterdir():
        with suppress(ProcessLookupError):
            os.sched_setaffinity(int(task.name), cores)


class Cluster:
    def __init__(self, stack: ExitStack, scratch: Path, variant: str) -> None:
        self.name, rest = variant.split("=", 1)
        binary, *settings = rest.split(",")
        directory = scratch / self.name
        command = [binary, "dev", "--dir", str(directory), "--sites", "2", "--wan-rtt-ms", "80"]
        for setting in ["recompresses=false", "parity_interval_s=0", *settings]:
            command += ["--set", setting]
        preload = {"LD_PRELOAD": str(scratch / "stall_syncs.so"), "STALL_DIRECTORY": str(scratch)}
        process = subprocess.Popen(command, stdout=subprocess.DEVNULL, env=os.environ | preload)
        stack.enter_context(process)
        stack.callback(process.terminate)
        while not (directory / "cluster.json").exists():
            time.sleep(0.1)
        time.sleep(1)
        manifest = json.loads((directory / "cluster.json").read_text())
        self.token, self.nodes = manifest["token"], manifest["nodes"]
        for index, node in enumerate(self.nodes):
            set_cores(node["pid"], CORES[4 * min(index, 3) :][:4])
        self.stall_path = scratch / f"stall-{self.nodes[0]['pid']}"
        self.path_indexes = count()
        self.files: dict[str, list[File]] = {}

    def send_request(self, target: str, body: bytes | None = None, **headers: str) -> bytes:
        headers = {name.replace("_", "-"): value for name, value in headers.items()}
        headers |= {"Authorization": f"Bearer {self.token}", "Idempotency-Key": os.urandom(8).hex()}
        url, method = f"{self.nodes[0]['url']}/v1/{target}", "GET" if body is None else "PUT"
        with urllib.request.urlopen(urllib.request.Request(url, body, headers, method=method)) as r:
            return bytes(r.read())

    def save_content(self, path: str, content: bytes, parent_id: str = "") -> Any:
        query = f"?parent={parent_id}" if parent_id else ""
        return json.loads(self.send_request(f"files/{path}{query}", content))

    def encode_history(self, history: Path) -> list[Edit]:
        path, edits = f"encoded/{history.name}", []
        first, *others = sorted(history.iterdir())
        base = self.save_content(path, first.read_bytes())
        for version_path in others:
            head = self.save_content(path, version_path.read_bytes(), base["id"])
            target = f"delta/{path}?version={head['id']}&base={base['id']}"
            delta = self.send_request(target, Deltastore_Accept="token-delta")
            edits.append(Edit(base["hash"], head["hash"], delta))
            base = head
        return edits

    def create_file(self, content: bytes, edits: list[Edit]) -> File:
        """Return a file that the first node owns."""
        while True:
            path = f"game/{next(self.path_indexes)}"
            logical_bytes = json.loads(self.send_request("status"))["logical_bytes"]
            head = self.save_content(path, path.encode())
            if json.loads(self.send_request("status"))["logical_bytes"] > logical_bytes:
                return File(path, self.save_content(path, content, head["id"])["id"], edits.copy())

    def save_edit(self, file: File, delay_s: float = 0) -> float:
        """Return the wait in ms."""
        time.sleep(delay_s)
        edit, start_s = file.edits.pop(0), time.perf_counter()
        target = f"files/{file.path}?parent={file.head_id}&format=delta:{edit.base_hash}"
        head = json.loads(self.send_request(target, edit.delta, Deltastore_Hash=edit.target_hash))
        assert head["hash"] == edit.target_hash
        file.head_id = head["id"]
        return 1000 * (time.perf_counter() - start_s)

    def read_cpu_s(self) -> float:
        stats = (Path(f"/proc/{node['pid']}/stat").read_text().split() for node in self.nodes)
        return sum(int(stat[13]) + int(stat[14]) for stat in stats) / os.sysconf("SC_CLK_TCK")

    def wait_until_idle(self) -> None:
        """Wait out the delay of a handoff, and then its work."""
        time.sleep(1.4)
        cpu_s = 0.0
        while self.read_cpu_s() - cpu_s > IDLE_CPU_S:
            cpu_s = self.read_cpu_s()
            time.sleep(IDLE_INTERVAL_S)

    def run_round(self, kind: str) -> list[float]:
        files, owner_pid = self.files[kind], self.nodes[0]["pid"]
        with ExitStack() as stack:
            if kind == "cores":
                set_cores(owner_pid, CORES[:1])
                stack.callback(set_cores, owner_pid, CORES[:4])
                loop = stack.enter_context(subprocess.Popen(["sh", "-c", "while :; do :; done"]))
                stack.callback(loop.kill)
                set_cores(loop.pid, CORES[:1])
            elif kind == "disk":
                self.stall_path.touch()
                timer = threading.Timer(DISK_STALL_S, self.stall_path.unlink)
                timer.start()
                stack.callback(timer.join)
            delays_s = [index * ROUNDS[kind][1] for index in range(len(files))]
            pool = stack.enter_context(ThreadPoolExecutor(len(files)))
            return list(pool.map(self.save_edit, files, delays_s))


def main() -> None:
    scratch, histories = Path(sys.argv[1]), [Path(path) for path in sys.argv[2].split(",")]
    source = Path(__file__).with_name("stall_syncs.c")
    subprocess.run(["cc", "-shared", "-fPIC", "-o", scratch / "stall_syncs.so", source], check=True)
    with ExitStack() as stack:
        clusters = [Cluster(stack, scratch, variant) for variant in sys.argv[3:]]
        os.sched_setaffinity(0, CORES[12:])
        inputs = [(min(h.iterdir()).read_bytes(), clusters[0].encode_history(h)) for h in histories]

        def prepare_cluster(cluster: Cluster) -> None:
            for kind, (file_count, _) in ROUNDS.items():
                selected = islice(cycle(inputs), file_count)
                cluster.files[kind] = [cluster.create_file(*arguments) for arguments in selected]
                for file in cluster.files[kind] * INITIAL_DEPTH:
                    cluster.save_edit(file)
            with ThreadPoolExecutor(64) as pool:
                paths = (f"small/{index}" for index in range(BUDGET_SAVE_COUNT))
                list(pool.map(lambda path: cluster.save_content(path, path.encode()), paths))
            cluster.wait_until_idle()

        with ThreadPoolExecutor() as pool:
            list(pool.map(prepare_cluster, clusters))
        for kind in list(ROUNDS) * ROUND_COUNT:
            for cluster in clusters:
                start_cpu_s = cluster.read_cpu_s()
                waits_ms = cluster.run_round(kind)
                cluster.wait_until_idle()
                cpu_s = cluster.read_cpu_s() - start_cpu_s
                print(
                    f"{kind} {cluster.name} mean_ms={statistics.mean(waits_ms):.0f}",
                    f"max_ms={max(waits_ms):.0f} cpu_s={cpu_s:.1f}",
                    flush=True,
                )


if __name__ == "__main__":
    main()
