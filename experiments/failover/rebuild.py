"""Measures how fast one node fetches its small contents again after it has lost them.

    rebuild.py FILE_COUNT BINARY...

The first binary saves FILE_COUNT text files of 700 bytes in 3 sites of 2 nodes with 80 ms between
them. Then, for each binary in turn, the cluster restarts and node a1 loses its content store.

See journal/decisions/small-rebuild.md.
"""

import asyncio
import os
import random
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tests/system"))
from cluster import Cluster, Node, open_cluster, read_process_stat

FILE_BYTES = 700
CHANGE_FILE_COUNT = 50_000
TIMEOUT_S = 600


def save_files(cluster: Cluster, file_count: int) -> None:
    client, directory = cluster.nodes[0].client, cluster.directory / "workspace"
    environment = {"HOME": str(cluster.directory), "DELTASTORE_CACHE_BYTES": "0"}
    environment |= {"DELTASTORE_URL": client.url, "DELTASTORE_TOKEN": str(client.token)}

    def run_command(*arguments: str) -> None:
        command = [cluster.command[0], *arguments]
        subprocess.run(command, cwd=directory, env=environment, check=True, capture_output=True)

    directory.mkdir()
    run_command("init", "game")
    for index in range(file_count):
        path = directory / f"{index // 1000}/{index}.txt"
        path.parent.mkdir(exist_ok=True)
        path.write_text(random.randbytes(FILE_BYTES // 2).hex())
        if (index + 1) % CHANGE_FILE_COUNT == 0 or index + 1 == file_count:
            run_command("save", "-m", "files")


def sum_cpu_s(nodes: list[Node]) -> float:
    ticks = (read_process_stat(node.process.directory)[11:13] for node in nodes)
    return sum(int(tick) for pair in ticks for tick in pair) / os.sysconf("SC_CLK_TCK")


async def measure_rebuild(cluster: Cluster) -> str:
    node, others = cluster.nodes[0], cluster.nodes[1:]
    before = await node.client.get_status()
    cluster.kill_nodes([node])
    for path in node.data_directory.glob("content*"):
        path.unlink()
    other_cpu_s = sum_cpu_s(others)
    wan_bytes = await cluster.sum_status_field("wan_bytes_sent", others)
    cluster.restart_nodes([node])
    start_s = None
    while (status := await node.client.get_status())["logical_bytes"] < before["logical_bytes"]:
        if start_s is None and status["missing_count"] > 0:
            start_s = time.monotonic()
        await asyncio.sleep(0.02)
    duration_s, count = time.monotonic() - (start_s or 0), before["logical_bytes"] / FILE_BYTES
    wan_bytes = await cluster.sum_status_field("wan_bytes_sent", others) - wan_bytes
    return (
        f"{count:.0f} contents in {duration_s:.2f} s: "
        f"{8 * before['content_bytes'] / duration_s / 1e6:.0f} Mbit/s stored, "
        f"{wan_bytes / before['content_bytes']:.2f} WAN bytes / stored; CPU us / content: "
        f"{1e6 * sum_cpu_s([node]) / count:.0f} there, "
        f"{1e6 * (sum_cpu_s(others) - other_cpu_s) / count:.0f} at the others"
    )


async def main() -> None:
    file_count, *binaries = sys.argv[1:]
    async with open_cluster(binaries[0], nodes_per_site=2, wan_rtt_ms=80) as cluster:
        save_files(cluster, int(file_count))
        await cluster.wait_until_converged(TIMEOUT_S)
        for binary in binaries:
            cluster.stop_processes()
            cluster.command[0] = os.path.abspath(binary)
            await cluster.start_processes()
            while await cluster.find_status_problem(cluster.nodes, pending_replication=0):
                await asyncio.sleep(0.2)
            print(f"{binary}: {await measure_rebuild(cluster)}", flush=True)


if __name__ == "__main__":
    asyncio.run(main())
