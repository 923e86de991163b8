#!/usr/bin/env python3
"""Times the catalog requests of a busy depot with small saves, beside slow nodes.

Three sites of four nodes are 80 ms apart. A slow node is stopped for most of the time with SIGSTOP.
No request is sent to a slow node, so each wait for one is a wait between nodes. The load is
open-loop, except for polls and reads of one change. Each cell has the p50, the p90 and the mean of the slowest 2%, in ms.
"""

import argparse
import asyncio
import contextlib
import json
import multiprocessing
import os
import random
import signal
import socket
import subprocess
import tempfile
import time
import urllib.request
import uuid
from collections import defaultdict
from collections.abc import Awaitable, Callable
from datetime import datetime
from pathlib import Path
from typing import Any

import aiohttp

# That of the depot `game`. Its first replica at site a leads the log.
PARTITION = 237
# The slow nodes of each period. Indexes 0 to 2 are a site's replicas, in their order.
PERIODS = {
    "none": [],
    "follower": [("a", 1)],
    "leader": [("a", 0)],
    "holders": [("b", 3), ("c", 3)],
}
WARM_UP_S = 3
Sites = dict[str, list[dict[str, Any]]]


class Generator:
    def __init__(self, options: argparse.Namespace, token: str, sites: Sites, period: str):
        self.options, self.token, self.durations = options, token, defaultdict[str, list](list)
        self.start_time = time.monotonic() + WARM_UP_S
        self.end_time = self.start_time + options.duration_s
        self.urls = {
            site: [
                (node["url"], index < 3)
                for index, node in enumerate(nodes)
                if (site, index) not in PERIODS[period]
            ]
            for site, nodes in sites.items()
        }
        self.versions: dict[str, str] = {}

    def select_url(self, site: str, is_replica: bool | None = None) -> str:
        return random.choice([url for url, flag in self.urls[site] if is_replica in (None, flag)])

    async def send_request(self, method: str, url: str, **arguments: Any) -> Any:
        headers = {"Authorization": f"Bearer {self.token}", "Idempotency-Key": uuid.uuid4().hex}
        async with self.session.request(method, url, headers=headers, **arguments) as reply:
            assert reply.status < 300, await reply.text()
            return await reply.json()

    def record_duration(self, kind: str, start_time: float) -> None:
        if start_time >= self.start_time:
            self.durations[kind].append(1000 * (time.monotonic() - start_time))

    async def repeat_action(self, rate: float, action: Callable[[float], Awaitable[None]]) -> None:
        due_time = time.monotonic()
        async with asyncio.TaskGroup() as group:
            while (due_time := due_time + random.expovariate(rate)) < self.end_time:
                await asyncio.sleep(due_time - time.monotonic())
                group.create_task(action(due_time))

    async def run_saves(self, site: str) -> None:
        async def save_file(start_time: float) -> None:
            path = f"game/{random.randrange(100)}/{site}{random.randrange(5)}"
            query = {"parent": parent} if (parent := self.versions.pop(path, None)) else {}
            path += "" if parent or path not in used_paths else uuid.uuid4().hex
            used_paths.add(path)
            url = f"{self.select_url(site)}/v1/files/{path}"
            reply = await self.send_request("PUT", url, data=random.randbytes(2000), params=query)
            self.versions[path] = reply["id"]
            self.record_duration("save", start_time)

        used_paths = set[str]()
        await self.repeat_action(self.options.saves_per_s / 3, save_file)

    async def run_uploads(self, site: str) -> None:
        async def save_file(start_time: float) -> None:
            url = f"{self.select_url(site, False)}/v1/files/game/large/{uuid.uuid4().hex}"
            await self.send_request("PUT", url, data=uuid.uuid4().bytes + content)
            self.record_duration("upload", start_time)

        content = bytes(random.choices(b"ab", k=64_000)) * 128
        await self.repeat_action(self.options.uploads_per_s, save_file)

    async def run_polls(self, site: str) -> None:
        async def run_workspace(kind: str, prefix: str) -> None:
            url, position = self.select_url(site, True), None
            reply = await self.send_request("GET", f"{url}/v1/list?prefix={prefix}&limit=1")
            cursor, lock = reply["feed_cursor"], asyncio.Lock()

            async def poll_depot(_: float) -> None:
                nonlocal cursor, position
                async with lock:
                    feeds, start_time = [{"prefix": prefix, "cursor": cursor}], time.monotonic()
                    body = {"prefix": prefix, "position": position, "feeds": feeds}
                    reply = await self.send_request("POST", f"{url}/v1/poll", json=body)
                    self.record_duration(kind, start_time)
                    position = reply["position"] or position
                    if feed := reply["feeds"][0]:
                        cursor = feed["cursor"]
                    else:
                        self.record_duration("expired", start_time)
                        query = f"{url}/v1/list?prefix={prefix}&limit=1"
                        cursor = (await self.send_request("GET", query))["feed_cursor"]

            await self.repeat_action(2, poll_depot)

        await asyncio.gather(
            *(run_workspace(f"poll {site}", f"game/{index}/") for index in range(20)),
            *(run_workspace(f"depot poll {site}", "game/") for _ in range(5 * (site == "a"))),
        )

    async def run_reads(self, site: str) -> None:
        async def read_catalog(start_time: float) -> None:
            url = self.select_url(site)
            kind, target = random.choice(
                [
                    ("list", f"list?prefix=game/{random.randrange(100)}/"),
                    ("changes", "changes?prefix=game/&limit=5&before=20"),
                    ("locks", "locks?prefix=game/"),
                ]
            )
            await self.send_request("GET", f"{url}/v1/{target}")
            self.record_duration(kind, start_time)

        await self.repeat_action(45, read_catalog)

    async def run_locks(self, sites: str) -> None:
        async def lock_file(start_time: float) -> None:
            url, path = self.select_url(random.choice(sites)), f"game/locked/{uuid.uuid4().hex}"
            body = {"paths": [path], "workspace": "workspace"}
            grant = (await self.send_request("POST", f"{url}/v1/locks", json=body))["grant"]
            self.record_duration("lock", start_time)
            start_time, locks = time.monotonic(), [{"path": path, "grant": grant}]
            await self.send_request("POST", f"{url}/v1/locks/release", json={"locks": locks})
            self.record_duration("unlock", start_time)

        await self.repeat_action(12, lock_file)

    async def run_followers(self, site: str) -> None:
        async def follow_changes(base_url: str) -> None:
            url = f"{base_url}/v1/changes?prefix=game/"
            after = (await self.send_request("GET", f"{url}&limit=1"))["last_number"]
            while time.monotonic() < self.end_time:
                query = f"{url}&oldest_first=true&after={after}&wait_ms=1000"
                reply = await self.send_request("GET", query)
                after = reply["next"] or max(after, reply["last_number"])
                for change in reply["changes"]:
                    age_s = time.time() - datetime.fromisoformat(change["time"]).timestamp()
                    self.record_duration("number", time.monotonic() - age_s)
                    group.create_task(read_change(base_url, change["number"]))

        async def read_change(url: str, number: int) -> None:
            async with semaphore:
                start_time = time.monotonic()
                await self.send_request("GET", f"{url}/v1/changes/{number}?prefix=game/")
                self.record_duration(f"change {site}", start_time)

        semaphore = asyncio.Semaphore(8)
        async with asyncio.TaskGroup() as group:
            for base_url, is_replica in self.urls[site]:
                if is_replica:
                    group.create_task(follow_changes(base_url))

    async def run_role(self, role: str, site: str) -> dict[str, list[float]]:
        async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0)) as self.session:
            await getattr(self, f"run_{role}")(site)
        return self.durations


def run_generator(arguments: tuple[Any, ...], role: str, site: str) -> dict[str, list[float]]:
    random.seed()
    return asyncio.run(Generator(*arguments).run_role(role, site))


def throttle_process(pid: int, stop_ms: float) -> None:
    random.seed()
    while True:
        os.kill(pid, signal.SIGSTOP)
        time.sleep(random.expovariate(1000 / stop_ms))
        os.kill(pid, signal.SIGCONT)
        time.sleep(random.expovariate(4000 / stop_ms))


def read_cpu_seconds(node: dict[str, Any]) -> float:
    fields = Path(f"/proc/{node['pid']}/stat").read_text().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def measure_period(options: argparse.Namespace, token: str, sites: Sites, period: str) -> None:
    pids = [sites[site][index]["pid"] for site, index in PERIODS[period]]
    throttles = [
        multiprocessing.Process(target=throttle_process, args=(pid, options.stop_ms))
        for pid in pids
    ]
    roles = [(role, site) for role in ("saves", "polls", "followers") for site in "abc"]
    roles += [("reads", "a"), ("locks", "abc"), ("uploads", "a")]
    roles = [role for role in roles if role[0] in options.roles]
    initial_seconds = [read_cpu_seconds(node) for node in sites["a"] + sites["b"]]
    durations = defaultdict[str, list](list)
    with multiprocessing.Pool(len(roles)) as pool:
        try:
            for throttle in throttles:
                throttle.start()
            tasks = [((options, token, sites, period), *role) for role in roles]
            for result in pool.starmap(run_generator, tasks, 1):
                for kind, values in result.items():
                    durations[kind] += values
        finally:
            for throttle, pid in zip(throttles, pids, strict=True):
                throttle.kill()
                throttle.join()
                os.kill(pid, signal.SIGCONT)
    cells = []
    for kind, values in sorted(durations.items()):
        values.sort()
        tail = values[len(values) * 98 // 100 :]
        p50, p90 = values[len(values) // 2], values[len(values) * 9 // 10]
        cell = f"{p50:.0f} {p90:.0f} {sum(tail) / len(tail):.0f}"
        cells.append(f"{kind}: {len(values) if kind == 'expired' else cell}")
    cores = (
        (read_cpu_seconds(node) - seconds) / (options.duration_s + WARM_UP_S)
        for node, seconds in zip(sites["a"] + sites["b"], initial_seconds, strict=True)
    )
    cells.append("cores: " + " ".join(f"{count:.2f}" for count in cores))
    print(f"{options.binary.name} {period:8}", " | ".join(cells), flush=True)


def find_free_ports(count: int) -> list[int]:
    ports = set[int]()
    while len(ports) < count:
        with socket.socket() as probe, contextlib.suppress(OSError):
            probe.bind(("127.0.0.1", port := random.randrange(10_000, 20_000)))
            ports.add(port)
    return list(ports)


def start_sites(
    options: argparse.Namespace, root: Path, stack: contextlib.ExitStack
) -> tuple[str, Sites]:
    """Return the token, and each site's nodes with its replicas first."""
    names, topology, nodes = [f"{site}{index}" for site in "abc" for index in range(4)], "", {}
    ports, cores = find_free_ports(2 * len(names)), sorted(os.sched_getaffinity(0))
    for name in names:
        port, is_replica = ports.pop(), name[1] != "3"
        nodes[name] = {"url": f"http://127.0.0.1:{port}"}
        topology += (
            f'[[node]]\nname = "{name}"\nsite = "{name[0]}"\nhost = "127.0.0.1"\nhttps = false\n'
            f"http_port = {port}\npeer_port = {ports.pop()}\n"
            f"holds_catalog = {json.dumps(is_replica)}\n"
            f"capacity = {options.replica_capacity if is_replica else 300}\n"
            "[node.config]\nworker_thread_count = 4\ntransport.emulated_wan_rtt_ms = 80\n"
        )
    (root / "topology.toml").write_text(f"format = 1\n{topology}")
    command = [options.binary, "cluster", "init", "topology.toml", "--dir", "cluster"]
    subprocess.run(command, cwd=root, check=True, stdout=subprocess.DEVNULL)
    for name in names:
        command = [options.binary, "node", "--config", root / "cluster" / name / "node.toml"]
        if options.pin and name[0] == "a":
            # The fourth node stands for several.
            own_cores = [cores.pop() for _ in range(3 if name == "a3" else 1)]
            command = ["taskset", "-c", ",".join(map(str, own_cores)), *command]
            os.sched_setaffinity(0, cores)
        process = subprocess.Popen(command)
        stack.callback(process.wait)
        stack.callback(process.kill)
        nodes[name]["pid"] = process.pid
    time.sleep(4)
    token, sites = (root / "cluster" / "admin.token").read_text().strip(), {}
    headers = {"Authorization": f"Bearer {token}"}
    request = urllib.request.Request(f"{nodes['a1']['url']}/v1/layout", headers=headers)
    for site in json.load(urllib.request.urlopen(request))["layout"]["sites"]:
        indexes = site["replicas"][PARTITION]
        indexes += [index for index in range(len(site["nodes"])) if index not in indexes]
        sites[site["name"]] = [nodes[site["nodes"][index]["name"]] for index in indexes]
    return token, sites


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path, help="an absolute path")
    parser.add_argument("--saves-per-s", type=float, default=440)
    parser.add_argument("--stop-ms", type=float, default=40, help="the mean length of a stop")
    parser.add_argument("--uploads-per-s", type=float, default=20, help="of 8 MB, with that role")
    parser.add_argument("--replica-capacity", type=int, default=100, help="the fourth has 300")
    parser.add_argument("--pin", action="store_true", help="give site a's nodes their own cores")
    parser.add_argument("--duration-s", type=float, default=12)
    parser.add_argument("--periods", nargs="+", default=list(PERIODS), choices=PERIODS)
    parser.add_argument(
        "--roles", nargs="+", default=["saves", "polls", "followers", "reads", "locks"]
    )
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as root, contextlib.ExitStack() as stack:
        token, sites = start_sites(options, Path(root), stack)
        for period in options.periods:
            measure_period(options, token, sites, period)


if __name__ == "__main__":
    main()
