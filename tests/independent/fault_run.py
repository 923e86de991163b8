"""Runs the loads on a local cluster while it injects faults, and then the audits."""

import itertools
import random
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Callable
from datetime import datetime
from pathlib import Path

from local_cluster import SITES, LocalCluster, wait_until
from project_checks import PARITY_LAG_MAX_S
from recorder import Json

RECOVERY_TIMEOUT_S = 180
# Under load, `pending_replication` is rarely 0. Until it was, only the same site loses disks.
REPAIR_WAIT_S = 15
# Requests must succeed from this long after the start of a fault.
DETECTION_S = 5
DISK_FAULT_KINDS = ("erase", "erase_two", "erase_site", "roll_back", "corrupt")
FAULT_KINDS = (
    *("kill", "pause", "restart", "cut_site", "cut_one_way", "cut_node", "kill_in_cut_site"),
    *("kill_site", "kill_all", *DISK_FAULT_KINDS),
)


class RunFailed(Exception):
    pass


def is_ready(status: Json) -> bool:
    return status.get("state") == "ready"


def is_repaired(status: Json) -> bool:
    return is_ready(status) and status["pending_replication"] == status["damaged_count"] == 0


def is_erased(status: Json) -> bool:
    return is_repaired(status) and status["erased_count"] == status["purged_count"]


class FaultRun:
    def __init__(self, cluster: LocalCluster, seed: int, samples: list[Path]) -> None:
        self.cluster, self.directory, self.samples = cluster, cluster.directory, samples
        self.random, self.write_event = random.Random(seed), cluster.recorder.write_event
        self.clients: dict[str, subprocess.Popen[bytes]] = {}
        # The nodes that have yet to report the end of their site's disk fault.
        self.repairing_nodes: list[str] = []
        # For each corrupted node: the time of the corruption, and the ends of later scrubs.
        self.scrub_times: dict[str, list[float]] = {}

    def start_client(self, command: str, site: str, *arguments: object) -> None:
        name, cluster = f"{site}-{command}", self.cluster
        options = ["--cluster", cluster.cluster_file, "--ca-file", cluster.ca_file, "--site", site]
        options += ["--output", self.directory / f"{name}.jsonl"]
        program = [sys.executable, Path(__file__).parent, command, *options, *arguments]
        with (self.directory / f"{name}.log").open("wb") as log:
            self.clients[name] = subprocess.Popen(list(map(str, program)), stdout=log, stderr=log)

    def wait_for_clients(self) -> None:
        for name, process in self.clients.items():
            if process.wait():
                text = f"{name} exited with {process.returncode}; see {name}.log"
                self.write_event({"kind": "run_failure", "text": text})
        self.clients = {}

    def wait_for_nodes(self, names: list[str], predicate: Callable[[Json], bool]) -> None:
        """Under load, the nodes need not satisfy `predicate` at the same moment."""
        pending = list(names)

        def is_done() -> bool:
            pending[:] = [name for name in pending if not predicate(self.cluster.get_status(name))]
            if ended := [n for n, p in self.cluster.processes.items() if p.poll() is not None]:
                raise RunFailed(f"the nodes {ended} ended by themselves")
            return not pending

        if not wait_until(is_done, RECOVERY_TIMEOUT_S):
            statuses = list(map(self.cluster.get_status, pending))
            raise RunFailed(f"{predicate.__name__} is false for {pending}: {statuses}")

    def has_recovered(self, node: str) -> bool:
        """Corruption ends only with a scrub that began after it, which the second one did."""
        status = self.cluster.get_status(node)
        if times := self.scrub_times.get(node):
            end = status.get("last_scrub_time")
            if end and (end_time := datetime.fromisoformat(end).timestamp()) > times[-1]:
                times.append(end_time)
        return is_repaired(status) and (not times or len(times) > 2)

    def poll_repair(self) -> bool:
        self.repairing_nodes = [n for n in self.repairing_nodes if not self.has_recovered(n)]
        return not self.repairing_nodes

    def hold_fault(self, name: str, failed_nodes: list[str], isolated_site: str = "") -> None:
        """Waits, and records that everything must work meanwhile, except at the failed parts."""
        event = {"kind": "available", "name": name, "start": time.time() + DETECTION_S}
        event |= {"sites": [site for site in SITES if site != isolated_site]}
        event |= {"isolated_sites": [], "failed_nodes": failed_nodes}
        if name == "cut_site":
            event["isolated_sites"] = [isolated_site]
        time.sleep(self.random.uniform(9, 18))
        # A content that an unrepaired site has lost may have its only copy behind this fault.
        if all(node[0] == isolated_site for node in self.repairing_nodes):
            self.write_event(event | {"end": time.time()})

    def cut_nodes(self, kind: str, node: str, local: list[str]) -> None:
        cluster, start = self.cluster, time.time()
        pairs = list(itertools.product(local, set(cluster.names) - set(local)))
        if kind == "cut_node":
            pairs = [(node, other) for other in cluster.names if other != node]
        cluster.cut_links(pairs + [(t, s) for s, t in pairs if kind != "cut_one_way"])
        isolation = {"kind": "isolation", "site": node[0], "start": time.time()}
        if kind == "kill_in_cut_site":
            cluster.kill_nodes([node])
            cluster.start_nodes([node])
        if kind == "cut_node":
            self.hold_fault(kind, [node])
        else:
            self.hold_fault(kind, [], node[0])
        if kind in ("cut_site", "kill_in_cut_site"):
            self.write_event(isolation | {"end": time.time()})
        cluster.cut_links([])
        nodes = [node] if kind == "cut_node" else local
        self.write_event(
            {"kind": "disconnected", "nodes": nodes, "start": start, "end": time.time()}
        )

    def pause_node(self, node: str) -> None:
        start = time.time()
        self.cluster.processes[node].send_signal(signal.SIGSTOP)
        self.hold_fault("pause", [node])
        self.cluster.processes[node].send_signal(signal.SIGCONT)
        for kind in ("unresponsive", "disconnected"):
            self.write_event({"kind": kind, "nodes": [node], "start": start, "end": time.time()})

    def corrupt_node(self, node: str) -> None:
        """Flips a bit in five files of a running node."""
        files = list((self.cluster.get_node_directory(node) / "data").rglob("*"))
        for file in self.random.sample(files, len(files))[:5]:
            try:
                with file.open("r+b") as stream:
                    offset = self.random.randrange(stream.seek(0, 2) // 2 + 1)
                    stream.seek(offset)
                    byte = stream.read(1)
                    stream.seek(offset)
                    stream.write(bytes(value ^ 1 for value in byte))
                print(f"  flipped a bit at offset {offset} of {file.name}", flush=True)
            except (FileNotFoundError, IsADirectoryError):
                continue
        self.scrub_times[node] = [time.time()]

    def roll_back_node(self, node: str) -> None:
        data, image = self.cluster.get_node_directory(node) / "data", self.directory / "image"
        self.cluster.kill_nodes([node])
        shutil.copytree(data, image)
        self.cluster.start_nodes([node])
        self.wait_for_nodes([node], is_ready)
        time.sleep(8)
        self.cluster.kill_nodes([node])
        self.cluster.erase_disks([node])
        image.rename(data)
        self.cluster.start_nodes([node])

    def inject_fault(self, kind: str) -> None:
        cluster = self.cluster
        site = self.random.choice(SITES)
        if kind in DISK_FAULT_KINDS and self.repairing_nodes:
            site = self.repairing_nodes[0][0]
        local = cluster.list_site_nodes(site)
        node, other = self.random.sample(local, 2)
        print(time.strftime("%T"), kind, node, flush=True)
        self.write_event({"kind": "fault", "name": kind, "node": node, "start": time.time()})
        if "cut" in kind:
            self.cut_nodes(kind, node, local)
        elif kind == "pause":
            self.pause_node(node)
        elif kind == "corrupt":
            self.corrupt_node(node)
        elif kind == "roll_back":
            self.roll_back_node(node)
        else:
            groups = {"two": [node, other], "site": local, "all": cluster.names}
            names = groups.get(kind.partition("_")[2], [node])
            if kind == "restart":
                cluster.processes[node].terminate()
                cluster.processes[node].wait()
            cluster.kill_nodes(names)
            if kind.startswith("erase"):
                cluster.erase_disks(names)
            if kind in ("kill", "erase", "kill_site", "erase_site"):
                self.hold_fault(kind, names, node[0] if len(names) > 1 else "")
            cluster.start_nodes(names)
        self.wait_for_nodes(cluster.names, is_ready)
        if kind in DISK_FAULT_KINDS:
            self.repairing_nodes = local
        wait_until(self.poll_repair, REPAIR_WAIT_S)
        time.sleep(4)

    def run_loads(self, duration_s: float, large_pause_s: float) -> None:
        """Injects each kind of fault once before it repeats one. A minute without faults follows."""
        for site in SITES:
            options = ["--binary", self.cluster.binary, "--duration-s", "inf"]
            keys = ["--proxy-keys", self.cluster.get_node_directory(f"{site}1")]
            rates = ["--thread-count", 4, "--large-pause-s", large_pause_s]
            self.start_client("load", site, *options, *rates)
            options += ["--directory", self.directory / f"{site}-clients"]
            self.start_client("workspaces", site, *options, *self.samples)
            self.start_client("projects", site, *options, *keys)
        time.sleep(15)
        self.start_client("branch", SITES[1], "--binary", self.cluster.binary)
        deadline, kinds = time.time() + duration_s, list[str]()
        while time.time() < deadline:
            kinds = kinds or self.random.sample(FAULT_KINDS, len(FAULT_KINDS))
            self.inject_fault(kinds.pop())
        start = time.time()
        time.sleep(PARITY_LAG_MAX_S + 10)
        self.write_event({"kind": "no_faults", "start": start, "end": time.time()})
        for process in self.clients.values():
            process.terminate()
        self.wait_for_clients()
        self.start_client("purge", SITES[0])
        self.wait_for_clients()

    def erase_at_every_site(self, erases_site: bool) -> None:
        """Erases one node of each site at once, and with `erases_site` all nodes of one site."""
        cluster = self.cluster
        if not wait_until(self.poll_repair, RECOVERY_TIMEOUT_S):
            raise RunFailed(f"the nodes {self.repairing_nodes} did not end their repair")
        self.wait_for_nodes(cluster.names, is_erased)
        start = time.time()

        def is_covered(status: Json) -> bool:
            elapsed_ms = 1000 * (time.time() - start - 1)
            return bool(
                status.get("parity_lag_ms") is not None and status["parity_lag_ms"] < elapsed_ms
            )

        self.wait_for_nodes(cluster.names, is_covered)
        event: Json = {"kind": "erasure_at_every_site", "parity_wait_s": time.time() - start}
        names = {self.random.choice(cluster.list_site_nodes(site)) for site in SITES}
        names.update(cluster.list_site_nodes(self.random.choice(SITES)) * erases_site)
        print(time.strftime("%T"), "erase", *sorted(names), flush=True)
        cluster.kill_nodes(names)
        cluster.erase_disks(names)
        cluster.start_nodes(names)
        self.wait_for_nodes(cluster.names, is_erased)
        decoded_bytes = sum(cluster.get_status(name)["parity_decoded_bytes"] for name in names)
        self.write_event(event | {"nodes": sorted(names), "decoded_bytes": decoded_bytes})

    def run_audits(self) -> None:
        records = list(self.directory.glob("?-*.jsonl"))
        print(time.strftime("%T"), "audit", flush=True)
        for site in SITES:
            self.start_client("audit", site, *records)
        self.wait_for_clients()

    def scan_nodes(self) -> None:
        """The nodes are stopped, so that no file vanishes during the scan."""
        self.cluster.kill_nodes(self.cluster.processes)
        self.start_client("scan", SITES[0], self.directory / "cluster")
        self.wait_for_clients()
        for log in self.directory.glob("*.log"):
            for line in log.read_text(errors="replace").splitlines():
                if "panicked" in line:
                    self.write_event({"kind": "run_failure", "text": f"{log.name}: {line}"})

    def run_phases(self, duration_s: float, large_pause_s: float) -> None:
        try:
            self.cluster.start_nodes(self.cluster.names)
            self.wait_for_nodes(self.cluster.names, is_repaired)
            self.run_loads(duration_s, large_pause_s)
            for erases_site in (False, True):
                self.erase_at_every_site(erases_site)
            self.run_audits()
            self.scan_nodes()
        except RunFailed as error:
            self.write_event({"kind": "run_failure", "text": str(error)})
        finally:
            for process in self.clients.values():
                process.terminate()
            self.wait_for_clients()
            self.cluster.kill_nodes(self.cluster.processes)
