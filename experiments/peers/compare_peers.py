"""Time deltastore, Lore, git and Git LFS in turn on the same inputs, and check each result by hash.

    taskset -c 0-7 compare_peers.py edits SCRATCH --histories DIR
    taskset -c 0-7 compare_peers.py tree SCRATCH

The programs come from PATH, and Lore needs its default ports. Each line of output is one tool's
figures in one round, as JSON.
"""

import argparse
import hashlib
import json
import random
import shutil
import statistics
import time
from collections.abc import Callable
from pathlib import Path

from tools import TOOLS, Deltastore, Tool

REPETITION_COUNT = 5
BRANCH_EDIT_COUNT = 100
READ_FILE_COUNT = 5000

Figures = dict[str, float]
Hashes = dict[str, bytes]


def measure_ms(function: Callable[..., object], *arguments: object) -> float:
    start = time.perf_counter()
    function(*arguments)
    return 1e3 * (time.perf_counter() - start)


def write_file(tool: Tool, name: str, content: bytes, hashes: Hashes) -> None:
    path = tool.directory / "author" / name
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(content)
    hashes[name] = hashlib.sha256(content).digest()


def check_files(directory: Path, names: list[str], hashes: Hashes) -> None:
    for name in names:
        if hashlib.sha256((directory / name).read_bytes()).digest() != hashes[name]:
            raise AssertionError(f"{name=} in {directory=} has the wrong hash")


def check_tree(directory: Path, hashes: Hashes) -> None:
    file_count = sum(path.is_file() for path in (directory / "files").rglob("*"))
    if file_count != len(hashes):
        raise AssertionError(f"{directory=} has {file_count=}, expected {len(hashes)}")
    check_files(directory, list(hashes), hashes)


def measure_storage(tool: Tool) -> Figures:
    time.sleep(tool.flush_delay_s)
    content_bytes = tool.get_content_bytes() if isinstance(tool, Deltastore) else 0
    return {"disk_kb": tool.get_site_bytes() / 1e3, "content_kb": content_bytes / 1e3}


def measure_first_versions(tool: Tool, hashes: Hashes) -> tuple[Figures, Figures]:
    """Return the figures of the first save and the clone, and the storage in use after them."""
    empty_kb = tool.get_site_bytes() / 1e3
    figures = {"first_save_ms": measure_ms(tool.save_path, ".")}
    storage = measure_storage(tool)
    figures["first_disk_kb"] = storage["disk_kb"] - empty_kb
    figures["first_content_kb"] = storage["content_kb"]
    figures["clone_ms"] = measure_ms(tool.clone_tree)
    check_tree(tool.directory / "reader", hashes)
    return figures, storage


def measure_edits(tool: Tool, arguments: argparse.Namespace) -> Figures:
    """Save and sync each edit of each history by itself, and return the means."""
    histories = {
        f"files/{directory.name}": sorted(directory.iterdir())[: arguments.edit_count + 1]
        for directory in sorted(arguments.histories.glob("*/*"))
    }
    hashes: Hashes = {}
    for name, versions in histories.items():
        write_file(tool, name, versions[0].read_bytes(), hashes)
    figures, initial_storage = measure_first_versions(tool, hashes)
    save_times, sync_times = [], []
    for index in range(1, arguments.edit_count + 1):
        for name, versions in histories.items():
            write_file(tool, name, versions[index].read_bytes(), hashes)
            save_times.append(measure_ms(tool.save_path, name))
            sync_times.append(measure_ms(tool.sync_tree))
            check_files(tool.directory / "reader", [name], hashes)
    for name, value in measure_storage(tool).items():
        figures[f"edit_{name}"] = (value - initial_storage[name]) / len(save_times)
    figures["save_ms"], figures["sync_ms"] = map(statistics.mean, [save_times, sync_times])
    return figures


def create_content(generator: random.Random) -> bytes:
    """Return 1 to 50 kB, log-uniform. A third is random, and the rest has 4 bits in each byte."""
    size = int(1000 * 50 ** generator.random())
    head = generator.randbytes(size // 3)
    return head + generator.randbytes(size // 3 + 1).hex().encode()[: size - len(head)]


def measure_mount(tool: Tool, names: list[str], hashes: Hashes) -> Figures:
    directory = tool.directory / "mount"
    figures = {"mount_ms": measure_ms(tool.mount_tree)}
    for figure in ["read_cold_ms", "read_warm_ms"]:
        start = time.perf_counter()
        contents = [(directory / name).read_bytes() for name in names]
        figures[figure] = 1e3 * (time.perf_counter() - start)
        if [hashlib.sha256(content).digest() for content in contents] != [hashes[n] for n in names]:
            raise AssertionError(f"{directory=} returned a file with the wrong hash")
    return figures


def measure_tree(tool: Tool, arguments: argparse.Namespace) -> Figures:
    """Return the figures of a tree with 100 files in each directory; short commands as medians."""
    generator, reader = random.Random(arguments.seed), tool.directory / "reader"
    names = [f"files/{i // 2500}/{i // 100}/{i}.bin" for i in range(arguments.file_count)]
    hashes: Hashes = {}
    for name in names:
        write_file(tool, name, create_content(generator), hashes)
    figures, _ = measure_first_versions(tool, hashes)
    times = []
    for name in generator.sample(names, REPETITION_COUNT):
        write_file(tool, name, create_content(generator), hashes)
        save_ms = measure_ms(tool.save_path, name)
        times.append([save_ms, *map(measure_ms, [tool.sync_tree, tool.sync_tree, tool.scan_tree])])
        check_files(reader, [name], hashes)
    for index, figure in enumerate(["save_ms", "sync_ms", "empty_sync_ms", "status_ms"]):
        figures[figure] = statistics.median(row[index] for row in times)
    read_names = sorted(generator.sample(names, min(READ_FILE_COUNT, len(names))))
    if tool.has_mount:
        figures |= measure_mount(tool, read_names, hashes)
    figures["branch_ms"] = measure_ms(tool.create_branch, "release")
    tool.switch_branch("author", "release")
    for name in generator.sample(names, BRANCH_EDIT_COUNT):
        write_file(tool, name, create_content(generator), hashes)
    tool.save_path(".")
    figures["switch_ms"] = measure_ms(tool.switch_branch, "reader", "release")
    check_tree(reader, hashes)
    return figures


def main() -> None:
    workloads = {"edits": measure_edits, "tree": measure_tree}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload", choices=workloads)
    parser.add_argument("scratch", type=Path, help="a new directory")
    parser.add_argument("--histories", type=Path, help="laid out as SOURCE/NAME/0000")
    parser.add_argument("--edit-count", type=int, default=3)
    parser.add_argument("--file-count", type=int, default=100_000)
    parser.add_argument("--round-count", type=int, default=3)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--tools", nargs="+", choices=TOOLS, default=list(TOOLS))
    arguments = parser.parse_args()
    for round_index in range(arguments.round_count):
        for name in arguments.tools:
            arguments.scratch.mkdir()
            tool, start = TOOLS[name](arguments.scratch.resolve()), time.monotonic()
            try:
                tool.create_repository()
                figures = workloads[arguments.workload](tool, arguments)
            finally:
                tool.stop_processes()
                shutil.rmtree(arguments.scratch)
            figures["total_s"] = time.monotonic() - start
            labels = {"workload": arguments.workload, "tool": name, "round": round_index}
            print(json.dumps(labels | {k: round(v, 1) for k, v in figures.items()}), flush=True)


if __name__ == "__main__":
    main()
