"""Compares the nodes' CPU time for a restricted user and for an admin, at the limits of the rules.

    DELTASTORE_BIN=BINARY measure.py [--rules 10000] [--branches 3500] [--users 6000]

Each user has a denial of their own, and the other rules deny everyone. All are in the source of the
branches, so no two users have equal rights. It exits with 1 if a ratio exceeds 2, or if the
node takes over 1 GiB of memory. See journal/decisions/path-filters.md.
"""

import argparse
import asyncio
import re
import statistics
import sys
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tests/system"))

from access.helpers import create_rule, edit_access
from cluster import Client, Cluster
from operations import create_user, open_dev, save_change, send_json

ROUND_COUNT = 9
CONCURRENCY = 16
RATIO_MAX = 2
# What docs/operator/capacity.md allows beside the caches and the requests.
MEMORY_MIB_MAX = 1024
# Each with the number of its requests in one round.
TARGETS = {
    "/v1/files/game/task/0/props/p0/open.txt": 500,
    "/v1/list?prefix=game/": 20,
    "/v1/list?prefix=game/task/0/": 20,
    "/v1/changes?prefix=game/": 20,
}


def read_cpu_ns(cluster: Cluster) -> int:
    tasks = (task for node in cluster.nodes for task in node.process.directory.glob("task/*"))
    return sum(int((task / "schedstat").read_text().split()[0]) for task in tasks)


def read_memory_mib(cluster: Cluster) -> int:
    status = (cluster.nodes[0].process.directory / "status").read_text()
    return int(re.findall(r"VmRSS:\s+(\d+)", status)[0]) >> 10


async def run_all(count: int, run_one: Callable[[int], Awaitable[Any]]) -> list[Any]:
    results: list[Any] = []
    for start in range(0, count, CONCURRENCY):
        results += await asyncio.gather(*map(run_one, range(count)[start : start + CONCURRENCY]))
    return results


async def measure_cpu_us(cluster: Cluster, clients: list[Client], target: str) -> float:
    start_ns = read_cpu_ns(cluster)
    for client in clients:
        reply = await client.send_request("GET", target)
        assert reply.status == 200, reply
    return (read_cpu_ns(cluster) - start_ns) / len(clients) / 1000


async def fill_cluster(admin: Client, options: argparse.Namespace) -> list[Client]:
    """Return the users."""
    names = [f"p{index}/{name}" for index in range(1000) for name in ("open.txt", "secret/a")]
    await save_change(admin, {f"game/main/props/{name}": b"1" for name in names})
    for index in range(options.branches):
        branch = {"source": "game/main", "destination": f"game/task/{index}"}
        (await send_json(admin, "POST", "/v1/branches", **branch)).get_json(201)
    await run_all(500, lambda index: admin.save_file(f"game/task/{index}/new.txt", b"1"))
    users = await run_all(
        options.users, lambda index: create_user(admin, f"user{index}", write=["game"])
    )
    edits = []
    for index in range(options.rules):
        user_index = options.rules - 1 - index
        edits.append(create_rule("deny", f"user{user_index}", f"game/main/props/p{index}/secret"))
        if user_index >= options.users:
            edits[-1]["add_rule"]["rule"]["subject"] = "everyone"
    for start in range(0, len(edits), 100):
        await edit_access(admin, *edits[start : start + 100])
    return users


async def measure_limits(options: argparse.Namespace) -> bool:
    """Return whether the goals are met."""
    async with open_dev() as cluster:
        admin, read_target = cluster.nodes[0].client, next(iter(TARGETS))
        users = await fill_cluster(admin, options)
        print(f"before the users' requests: memory_mib={read_memory_mib(cluster)}")
        for label, target in [("first read", read_target), ("second read", read_target)]:
            cpu_us = await measure_cpu_us(cluster, users, target)
            print(f"{label} of each user: {cpu_us=:.0f} memory_mib={read_memory_mib(cluster)}")
        cpu_us = await measure_cpu_us(cluster, users, "/v1/list?prefix=game/&limit=1")
        print(f"first listing of each user: {cpu_us=:.0f} memory_mib={read_memory_mib(cluster)}")
        ratios = []
        for target, count in TARGETS.items():
            rounds = [
                [
                    await measure_cpu_us(cluster, [client] * count, target)
                    for client in (admin, user)
                ]
                for user in users[:ROUND_COUNT]
            ]
            admin_us, user_us = map(statistics.median, zip(*rounds, strict=True))
            ratios.append(user_us / admin_us)
            print(f"{target}: {admin_us=:.0f} {user_us=:.0f} ratio={ratios[-1]:.2f}")
        return max(ratios) <= RATIO_MAX and read_memory_mib(cluster) <= MEMORY_MIB_MAX


parser = argparse.ArgumentParser(description=__doc__)
for name, default in [("--rules", 10_000), ("--branches", 3500), ("--users", 6000)]:
    parser.add_argument(name, type=int, default=default)
sys.exit(not asyncio.run(measure_limits(parser.parse_args())))
