"""Times `shelve` beside `save`, and `unshelve` beside `sync`, on three local sites.

Usage: DELTASTORE_BIN=... PYTHONPATH=tests/system python3 measure.py WAN_RTT_MS [HISTORY...]
A HISTORY is a directory with the versions of one file. Without any, it edits 10,000 small files.
"""

import asyncio
import os
import statistics
import sys
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable
from pathlib import Path
from random import Random

from cluster import Cluster, Json
from operations import open_dev
from shelves.helpers import Workspace, clone_workspace

ROUND_COUNT = 5
FILE_COUNT = 10_000


def create_small_files(version: int) -> dict[str, bytes]:
    return {
        f"d{index % 100}/f{index}": Random(index).randbytes(2000) + b"%d" % version
        for index in range(FILE_COUNT)
    }


async def measure_edits(
    cluster: Cluster, root: Path, depot: str, create_files: Callable[[int], dict[str, bytes]]
) -> None:
    samples: dict[str, list[tuple[float, int]]] = defaultdict(list)

    async def time_command(label: str, workspace: Workspace, *arguments: str) -> Json:
        start_bytes = await cluster.sum_status_field("wan_bytes_sent")
        start_s = time.monotonic()
        report = await workspace.run_command(*arguments)
        duration_s = time.monotonic() - start_s
        await asyncio.sleep(1)
        wan_bytes = await cluster.sum_status_field("wan_bytes_sent") - start_bytes
        samples[label].append((duration_s, wan_bytes))
        return report

    ann = await clone_workspace(cluster.nodes[0].client, root / f"{depot}-ann", prefix=depot)
    await ann.save_files(create_files(0))
    bob = await clone_workspace(cluster.nodes[0].client, root / f"{depot}-bob", prefix=depot)
    for version in range(1, 2 * ROUND_COUNT + 1):
        ann.write_files(create_files(version))
        await asyncio.sleep(1)
        # Which command gets the odd versions differs between the files.
        if (version + len(depot)) % 2:
            await time_command("save", ann, "save", "-m", "Edit")
            await time_command("sync", bob, "sync")
            continue
        name = (await time_command("shelve", ann, "shelve", "-m", "Edit"))["shelf"]
        await time_command("shelf show", bob, "shelf", "show", name)
        await time_command("unshelve", bob, "unshelve", name)
        assert bob.read_files() == ann.read_files()
        await time_command("save after shelve", ann, "save", "-m", "Edit")
        await bob.run_command("sync", "--exact")
    for label, pairs in sorted(samples.items()):
        times_s = sorted(duration_s for duration_s, _ in pairs)
        wan_kb = statistics.median(wan_bytes for _, wan_bytes in pairs) / 1000
        print(
            f"{depot:24} {label:18} {statistics.median(times_s):.2f} s"
            f" ({times_s[0]:.2f} to {times_s[-1]:.2f}), WAN {wan_kb:.0f} kB",
            flush=True,
        )


async def main() -> None:
    wan_rtt_ms, *histories = sys.argv[1:]
    with tempfile.TemporaryDirectory() as directory:
        os.environ["DELTASTORE_CONFIG_DIR"] = directory
        async with open_dev("--wan-rtt-ms", wan_rtt_ms, sites=3) as cluster:
            for history in map(Path, histories):
                contents = [{history.name: path} for path in sorted(history.iterdir())]

                def read_version(index: int, versions: list[dict[str, Path]] = contents) -> Json:
                    return {name: path.read_bytes() for name, path in versions[index].items()}

                await measure_edits(cluster, Path(directory), history.name, read_version)
            if not histories:
                await measure_edits(cluster, Path(directory), "small", create_small_files)


asyncio.run(main())
