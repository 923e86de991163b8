"""Times commands while one node is killed or paused, for each role of that node.

    measure.py BINARY [--faults kill pause] [--select TEXT]

Each row is a new cluster of 3 x 3 nodes with 80 ms between the sites. Every sample has
a file of its own. A cell is the wait in ms and, except for locks, wait / limit:

    healthy    before the fault
    first      at once after the fault, which no node has noticed yet
    second     the same client's next command
    new        3 s later, a client that has run no command since the fault
    later      the median of that client's next commands

See journal/decisions/failover.md.
"""

import argparse
import asyncio
import json
import os
import random
import statistics
import subprocess
import sys
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tests/system"))
from cluster import Cluster, Node, open_cluster

DEPOT = "game"
DEPOT_PARTITION = 237  # xxh3_64(DEPOT) % 256
WAN_RTT_MS, WAN_BYTES_PER_MS = 80, 125_000
LATER_COUNT = 3
SAMPLE_COUNT = 4 + LATER_COUNT
EDIT_DIVISOR = 100
KB, MB = 1000, 1000_000


@dataclass(frozen=True)
class Scenario:
    role: str
    command: str
    size: int


SCENARIOS = [
    *(Scenario("holder", "save", size) for size in (30 * KB, 3 * MB, 24 * MB)),
    *(Scenario("holder", "sync new", size) for size in (30 * KB, 3 * MB, 24 * MB)),
    *(Scenario("holder", "sync old", size) for size in (30 * KB, 24 * MB)),
    Scenario("holder", "clone", 3 * MB),
    Scenario("remote holder", "save", 24 * MB),
    *(Scenario("entry replica", command, 30 * KB) for command in ("save", "sync new", "clone")),
    *(Scenario("other replica", command, 30 * KB) for command in ("save", "sync new")),
    Scenario("log leader", "lock", 30 * KB),
    Scenario("remote log leader", "lock", 30 * KB),
]


class User:
    """A client with caches of its own, whose catalog requests start at the depot's first replica."""

    def __init__(self, cluster: Cluster, name: str, site: list[Node]) -> None:
        self.binary, self.home = cluster.command[0], cluster.directory / name
        self.directory = self.home / "workspace"
        self.environment = {
            "HOME": str(self.home),
            "DELTASTORE_URL": ",".join(node.client.url for node in site),
            "DELTASTORE_TOKEN": str(site[0].client.token),
        }
        self.home.mkdir()
        self.run_command("clone", DEPOT, str(self.directory))
        for path in self.home.glob(".cache/deltastore/layouts/*.layout"):
            path.write_text(json.dumps(json.loads(path.read_text()) | {"rotation": 0}))

    def read_heads(self, path: str) -> bytes:
        command = [self.binary, "heads", f"{DEPOT}/{path}"]
        return subprocess.check_output(command, cwd=self.home, env=self.environment)[:12]

    def run_command(self, *arguments: str) -> float:
        """Return the wait in ms."""
        directory = self.directory if self.directory.exists() else self.home
        start_s = time.perf_counter()
        result = subprocess.run(
            [self.binary, *arguments],
            cwd=directory,
            env=self.environment,
            capture_output=True,
            check=False,
        )
        assert result.returncode == 0, f"{arguments}: {result.stderr.decode()}"
        return 1000 * (time.perf_counter() - start_s)

    def edit_file(self, path: str) -> None:
        with (self.directory / path).open("r+b") as file:
            size = file.seek(0, os.SEEK_END)
            file.seek(size // 3)
            file.write(random.randbytes(size // EDIT_DIVISOR))

    def save_edit(self, path: str) -> float:
        self.edit_file(path)
        return self.run_command("save", "-m", "edit", path)


async def create_files(cluster: Cluster, owner: Node, size: int) -> list[str]:
    """Save SAMPLE_COUNT files that owner holds, and return their paths in a workspace."""
    paths: list[str] = []
    for index in range(1000):
        path = f"{index}/asset.bin"
        logical_bytes = (await owner.client.get_status())["logical_bytes"]
        first = await owner.client.save_file(f"{DEPOT}/{path}", b"%d" % index)
        if (await owner.client.get_status())["logical_bytes"] > logical_bytes:
            await owner.client.save_file(f"{DEPOT}/{path}", random.randbytes(size), [first])
            paths.append(path)
        if len(paths) == SAMPLE_COUNT:
            break
    return paths


def compute_limit_ms(scenario: Scenario) -> float:
    if scenario.command != "save":
        return 50 + scenario.size / (500 * KB)
    changed_bytes = scenario.size / EDIT_DIVISOR
    return WAN_RTT_MS + 50 + scenario.size / (250 * KB) + changed_bytes / WAN_BYTES_PER_MS


async def measure_scenario(cluster: Cluster, scenario: Scenario, fault: str) -> list[float]:
    layout = (await cluster.nodes[0].client.send_request("GET", "/v1/layout")).get_json()["layout"]
    leader_index = -DEPOT_PARTITION % len(cluster.sites)
    site, other_site = cluster.sites[leader_index], cluster.sites[leader_index - 1]
    replicas = [site[index] for index in layout["sites"][leader_index]["replicas"][DEPOT_PARTITION]]
    owner = replicas[2]
    failed = {"holder": owner, "remote holder": owner, "other replica": replicas[1]}.get(
        scenario.role, replicas[0]
    )
    paths = await create_files(cluster, owner, scenario.size)
    await cluster.wait_until_converged()
    user_site = other_site if scenario.role.startswith("remote") else site
    users = [User(cluster, name, user_site) for name in ("first", "new")]
    writer, observer = User(cluster, "writer", other_site), User(cluster, "observer", user_site)
    if scenario.command == "sync old":
        for path in paths:
            writer.save_edit(path)
        await cluster.wait_until_converged()

    def prepare_sample(user: User, path: str) -> Callable[[], float]:
        if scenario.command == "save":
            return lambda: user.save_edit(path)
        if scenario.command == "lock":
            return lambda: user.run_command("lock", path)
        if scenario.command == "clone":
            prefix = f"{DEPOT}/{Path(path).parent}"
            user.environment["DELTASTORE_CACHE_BYTES"] = "0"
            return lambda: user.run_command("clone", prefix, str(user.home / Path(path).parent))
        if scenario.command == "sync new":
            writer.save_edit(path)
            expected = writer.read_heads(path)
            while observer.read_heads(path) != expected:
                time.sleep(0.1)
            time.sleep(0.3)
        return lambda: user.run_command("sync", path)

    def run_sample(user: User) -> float:
        path = paths.pop()
        wait_ms = prepare_sample(user, path)()
        if scenario.command.startswith("sync"):
            assert (user.directory / path).read_bytes() == (writer.directory / path).read_bytes()
        return wait_ms

    waits_ms = [run_sample(users[0])]
    first_sample = prepare_sample(users[0], paths.pop())
    (cluster.kill_nodes if fault == "kill" else cluster.pause_nodes)([failed])
    waits_ms += [first_sample(), run_sample(users[0])]
    await asyncio.sleep(3)
    waits_ms.append(run_sample(users[1]))
    return [*waits_ms, statistics.median(run_sample(users[1]) for _ in range(LATER_COUNT))]


async def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("binary")
    parser.add_argument("--faults", nargs="+", choices=["kill", "pause"], default=["kill", "pause"])
    parser.add_argument("--select", default="", help="only the rows whose name contains this")
    arguments = parser.parse_args()
    print("| failed node, command | healthy | first | second | new | later |")
    print("|---|--:|--:|--:|--:|--:|")
    for scenario in SCENARIOS:
        for fault in arguments.faults:
            name = f"{fault} {scenario.role}, {scenario.command} {scenario.size // KB} KB"
            if arguments.select not in name:
                continue
            random.seed(name)
            async with open_cluster(arguments.binary, wan_rtt_ms=WAN_RTT_MS) as cluster:
                waits_ms = await measure_scenario(cluster, scenario, fault)
            cells = [f"{wait_ms:.0f}" for wait_ms in waits_ms]
            if scenario.command != "lock":
                limit_ms = compute_limit_ms(scenario)
                cells = [f"{wait_ms:.0f} ({wait_ms / limit_ms:.1f})" for wait_ms in waits_ms]
            print(f"| {name} | {' | '.join(cells)} |", flush=True)


if __name__ == "__main__":
    asyncio.run(main())
