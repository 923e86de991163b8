"""Measures parity on real processes: its space, its processor time, and a rebuild.

    measure.py BINARY NODES_PER_SITE SITE_COUNT WORKLOAD INTERVAL_S

WORKLOAD is `COUNT:MEDIAN_BYTES:SIGMA:RATE`: files of random bytes and log-normal sizes, saved at RATE
a second, or in large changes if that is 0. INTERVAL_S is `settings.parity_interval_s`, and 0 gives the
same run without parity. Afterwards the first node of the first site is erased, and then that of each site.

See journal/decisions/parity.md.
"""

import asyncio
import os
import random
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tests/system"))
from cluster import Cluster, Json, Node, gather_results, read_process_stat
from operations import open_dev, save_change

TIMEOUT_S = 600
FILE_BYTES_MAX = 200 << 20
CHANGE_FILE_COUNT = 1000


def sum_cpu_s(nodes: list[Node]) -> float:
    ticks = (read_process_stat(node.process.directory)[11:13] for node in nodes)
    return sum(int(tick) for pair in ticks for tick in pair) / os.sysconf("SC_CLK_TCK")


async def save_files(cluster: Cluster, workload: str) -> list[Json]:
    count, median_bytes, sigma, rate = map(float, workload.split(":"))
    rng, client = random.Random(1), cluster.nodes[0].client
    sizes = [int(median_bytes * rng.lognormvariate(0, sigma)) + 1 for _ in range(int(count))]
    versions, start_s = [], time.monotonic()
    if rate == 0:
        for start in range(0, len(sizes), CHANGE_FILE_COUNT):
            batch = enumerate(sizes[start : start + CHANGE_FILE_COUNT], start)
            contents = {f"game/{index}": rng.randbytes(size) for index, size in batch}
            versions += await save_change(client, contents)
        return versions

    async def save_file(index: int, size: int) -> Json:
        await asyncio.sleep(start_s + index / rate - time.monotonic())
        return await client.save_file(f"game/{index}", os.urandom(min(size, FILE_BYTES_MAX)))

    return await gather_results(save_file(index, size) for index, size in enumerate(sizes))


async def wait_until_covered(cluster: Cluster) -> float:
    await cluster.wait_until_converged(TIMEOUT_S)
    start_s = time.monotonic()
    for node in cluster.nodes:
        while ((await node.client.get_status())["parity_lag_ms"] or 0) / 1000 > (
            time.monotonic() - start_s
        ):
            await asyncio.sleep(0.2)
    return time.monotonic() - start_s


def erase_nodes(cluster: Cluster, nodes: list[Node]) -> None:
    cluster.kill_nodes(nodes)
    cluster.wipe_nodes(nodes)
    cluster.restart_nodes(nodes)


async def measure_rebuild(cluster: Cluster) -> None:
    (node, *peers), remote_nodes = cluster.sites[0], cluster.nodes[len(cluster.sites[0]) :]
    before, others = await node.client.get_status(), cluster.nodes[1:]
    cpu_s = [sum_cpu_s(peers), sum_cpu_s(remote_nodes)]
    wan_bytes = await cluster.sum_status_field("wan_bytes_sent", others)
    erase_nodes(cluster, [node])
    await cluster.wait_until_ready([node], TIMEOUT_S)
    start_s, first = time.monotonic(), await node.client.get_status()
    while (status := await node.client.get_status())["logical_bytes"] < before["logical_bytes"]:
        if status["content_bytes"] == 0:
            start_s = time.monotonic()
        await asyncio.sleep(0.02)
    duration_s, megabytes = time.monotonic() - start_s, before["content_bytes"] / 1e6
    cpu_s = [sum_cpu_s([node]), sum_cpu_s(peers) - cpu_s[0], sum_cpu_s(remote_nodes) - cpu_s[1]]
    await cluster.wait_until_converged(TIMEOUT_S)
    wan_bytes = await cluster.sum_status_field("wan_bytes_sent") - wan_bytes
    rate = (megabytes - first["content_bytes"] / 1e6) / duration_s
    print(
        f"rebuild: {megabytes:.1f} MB at {rate:.1f} MB/s, "
        f"{status['parity_decoded_bytes'] / 1e6:.1f} MB from parity, "
        f"WAN {wan_bytes / 1e6:.2f} MB = {wan_bytes / 1e6 / megabytes:.4f} of stored; "
        f"CPU ms / MB there, at its site, at others: {[round(1e3 * s / megabytes, 1) for s in cpu_s]}"
    )


async def main() -> None:
    binary, node_count, site_count, workload, interval_s = sys.argv[1:]
    os.environ["DELTASTORE_BIN"] = binary
    options = ["--set", f"settings.parity_interval_s={interval_s}"]
    options += ["--set", "settings.spare_bytes_max=0"]
    options += ["--set", "settings.content_cache_bytes=0", "--set", "worker_thread_count=2"]
    async with open_dev(*options, sites=int(site_count), nodes=int(node_count)) as cluster:
        await cluster.wait_until_converged(TIMEOUT_S)
        cpu_s = sum_cpu_s(cluster.nodes)
        versions = await save_files(cluster, workload)
        end_s = time.monotonic()
        settle_s = await wait_until_covered(cluster)
        await asyncio.sleep(end_s + 30 - time.monotonic())
        cpu_s, site = sum_cpu_s(cluster.nodes) - cpu_s, cluster.sites[0]
        stored_bytes = await cluster.sum_status_field("content_bytes", site)
        parity_bytes = await cluster.sum_status_field("parity_bytes", site)
        metadata_bytes = await cluster.sum_status_field("metadata_bytes", site)
        print(
            f"stored {stored_bytes / 1e6:.1f} MB, metadata {metadata_bytes / 1e6:.1f} MB, "
            f"space / stored {1 + parity_bytes / stored_bytes:.3f}, covered after {settle_s:.1f} s; "
            f"CPU ms / stored MB and site: {1e9 * cpu_s / stored_bytes / int(site_count):.1f}"
        )
        await measure_rebuild(cluster)
        await wait_until_covered(cluster)
        parity_bytes = await cluster.sum_status_field("parity_bytes", site)
        print(f"space / stored after the rebuild: {1 + parity_bytes / stored_bytes:.3f}")
        if int(interval_s) > 0:
            erase_nodes(cluster, [nodes[0] for nodes in cluster.sites])
            await cluster.wait_until_converged(TIMEOUT_S)
            for version in versions[:: max(1, len(versions) // 2000)]:
                await site[0].client.check_version(version)
            print(f"one erased node a site: {await cluster.sum_status_field('lost_count')} lost")


if __name__ == "__main__":
    asyncio.run(main())
