"""Compares the WAN bytes of many clones through one proxy with those of one direct clone.

Usage: DELTASTORE_BIN=... PYTHONPATH=tests/system python experiments/proxy/measure.py TREE [AGENTS]
The link has 80 ms and 200 Mbit/s, and counts both directions. Each agent needs the size of TREE in
TMPDIR.
"""

import asyncio
import filecmp
import os
import shutil
import sys
import tempfile
import time
from pathlib import Path

from cluster import Client, gather_results
from farms.proxies import Link, open_link, open_proxy, wait_until_numbered
from operations import create_user, open_dev, run_cli

ROUND_TRIP_S = 0.08
BYTES_PER_S = 25e6
FIXED_URL = {"DELTASTORE_DISCOVER_NODES": "false"}


async def measure_clones(link: Link, clients: list[Client], tree: Path, **variables: str) -> int:
    """Clone with all clients at once, check every file, and return the link's bytes."""
    names = [path.relative_to(tree) for path in tree.rglob("*") if path.is_file()]
    with tempfile.TemporaryDirectory() as directory:
        roots = [Path(directory, str(index)) for index in range(len(clients))]
        link.byte_count, start_s = 0, time.monotonic()
        await gather_results(
            run_cli(client, "clone", "game", root, DELTASTORE_CACHE_BYTES="0", **variables)
            for client, root in zip(clients, roots, strict=True)
        )
        byte_count, duration_s = link.byte_count, time.monotonic() - start_s
        assert all(filecmp.cmp(tree / n, root / n, shallow=False) for root in roots for n in names)
    print(f"{len(clients)} clones of {len(names)} files: {byte_count} bytes, {duration_s:.1f} s")
    return byte_count


async def run_measurements(tree: Path, agent_count: int, directory: Path) -> None:
    async with open_dev() as cluster:
        admin, source = cluster.nodes[0].client, directory / "source"
        await run_cli(admin, "clone", "game", source)
        shutil.copytree(tree, source, dirs_exist_ok=True)
        await run_cli(admin, "save", "-m", "tree", cwd=source)
        await wait_until_numbered(admin, "game/")
        agents = [await create_user(admin, f"a{i}", read=["game/"]) for i in range(agent_count)]
        async with open_link(admin, ROUND_TRIP_S, BYTES_PER_S) as link:
            direct = Client(admin.session, link.client.url, agents[0].token)
            direct_bytes = await measure_clones(link, [direct], tree, **FIXED_URL)
            for name, clients in [("one token", agents[:1] * agent_count), ("own tokens", agents)]:
                async with open_proxy(link.client, directory / name, **FIXED_URL) as proxy:
                    byte_count = await measure_clones(
                        link, [*map(proxy.route_client, clients)], tree
                    )
                    check_count = await proxy.read_counter("authorizations")
                    print(f"{name}: {byte_count / direct_bytes:.3f} times, {check_count:g} checks")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch_directory:
        os.environ["DELTASTORE_CONFIG_DIR"] = scratch_directory
        count = int(sys.argv[2]) if len(sys.argv) > 2 else 100
        asyncio.run(run_measurements(Path(sys.argv[1]), count, Path(scratch_directory)))
