#!/usr/bin/env python3
"""Times a clone, a sync forward by one and a sync back by five, for each history by itself.

The cluster is that of DELTASTORE_URL. `load` saves each history of 15 versions as a depot. `measure`
alternates the binaries, each with an empty cache, and compares every file with its source.
"""

import argparse
import filecmp
import os
import shutil
import statistics
import subprocess
import time
from pathlib import Path

STEPS = (("clone", 14), ("forward", 15), ("back", 10))


def run_command(binary: Path, directory: Path, cache: Path, *arguments: str) -> list[float]:
    """Return the wall, user and system time of one command in ms, and its page faults."""
    variables = os.environ | {"DELTASTORE_CACHE_DIR": str(cache)}
    start_time = time.monotonic()
    process = subprocess.Popen(
        [binary, *arguments], cwd=directory, env=variables, stdout=subprocess.DEVNULL
    )
    _, status, usage = os.wait4(process.pid, 0)
    assert status == 0, f"arguments={arguments} ended with status={status}"
    times = (time.monotonic() - start_time, usage.ru_utime, usage.ru_stime)
    return [*(1000 * value for value in times), usage.ru_minflt]


def get_prefix(history: Path) -> str:
    return history.name.replace(".", "-")


def load_history(binary: Path, history: Path, scratch: Path) -> None:
    workspace, cache = scratch / "workspace", scratch / "cache"
    workspace.mkdir(parents=True)
    run_command(binary, workspace, cache, "init", get_prefix(history))
    for version in range(15):
        shutil.copyfile(history / f"{version:04}", workspace / history.name)
        run_command(binary, workspace, cache, "save", "--trust-parents", "-m", str(version))
    shutil.rmtree(scratch)


def measure_steps(binary: Path, history: Path, scratch: Path) -> list[list[float]]:
    workspace, cache, rows = scratch / "workspace", scratch / "cache", []
    workspace.mkdir(parents=True)
    for name, number in STEPS:
        command = ("clone", get_prefix(history), ".") if name == "clone" else ("sync",)
        selection = () if name == "forward" else ("--change", str(number))
        rows.append(run_command(binary, workspace, cache, *command, *selection))
        assert filecmp.cmp(workspace / history.name, history / f"{number - 1:04}", shallow=False)
    shutil.rmtree(scratch)
    return rows


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("step", choices=("load", "measure"))
    parser.add_argument("histories", nargs="+", type=Path)
    parser.add_argument("--binary", action="append", type=Path, required=True)
    parser.add_argument("--scratch", type=Path, required=True, help="it must not exist")
    parser.add_argument("--runs", type=int, default=3)
    options = parser.parse_args()
    for history in options.histories:
        if options.step == "load":
            load_history(options.binary[0], history, options.scratch)
            continue
        runs = [
            [measure_steps(binary, history, options.scratch) for binary in options.binary]
            for _ in range(options.runs)
        ]
        limit_ms = 50 + (history / "0014").stat().st_size / 500_000
        for binary, results in zip(options.binary, zip(*runs, strict=True), strict=True):
            cells = [f"{history.name:22} {binary.name:6} limit={limit_ms:3.0f}"]
            for (name, _), rows in zip(STEPS, zip(*results, strict=True), strict=True):
                medians = (statistics.median(column) for column in zip(*rows, strict=True))
                cells.append(f"{name} " + " ".join(f"{value:5.0f}" for value in medians))
            print(" | ".join(cells), flush=True)


if __name__ == "__main__":
    main()
