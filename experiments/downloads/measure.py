#!/usr/bin/env python3
"""Times syncs and clones of several client binaries, alternately, against one cluster.

The cluster is that of DELTASTORE_URL. Every working file is compared with its source.
"""

import argparse
import json
import os
import random
import shutil
import statistics
import subprocess
import time
from pathlib import Path


def run_command(binary, directory, *arguments):
    """Returns the wall, user and system time of one command, in ms."""
    start_time = time.monotonic()
    process = subprocess.Popen([binary, *arguments], cwd=directory, stdout=subprocess.DEVNULL)
    _, status, usage = os.wait4(process.pid, 0)
    assert status == 0, f"arguments={arguments} ended with status={status}"
    times = (time.monotonic() - start_time, usage.ru_utime, usage.ru_stime)
    return [1000 * value for value in times]


def get_node_cpu_ms(options):
    """Returns the CPU time of the nodes of a `deltastore dev` cluster."""
    nodes = json.loads(options.cluster.read_text())["nodes"] if options.cluster else []
    stats = [Path(f"/proc/{node['pid']}/stat").read_text().split() for node in nodes]
    return 10 * sum(int(stat[13]) + int(stat[14]) for stat in stats)


def list_files(options):
    histories = sorted(options.assets.glob("*/*"))
    return [(f"{copy}/{path.name}", path) for copy in range(options.copies) for path in histories]


def read_version(options, name, history, version):
    """A suffix makes each copy a distinct content."""
    return (history / f"{version:04}").read_bytes() + f"{options.prefix}/{name}".encode()


def check_files(options, workspace, files, version):
    for name, history in files:
        expected = read_version(options, name, history, version)
        assert (workspace / name).read_bytes() == expected, f"name={name} is not version={version}"


def save_files(options, files, version):
    workspace = options.scratch / f"{options.prefix}-writer"
    for name, history in files:
        (workspace / name).write_bytes(read_version(options, name, history, version))
    run_command(options.binaries[0], workspace, "save", "--trust-parents", "-m", str(version))


def print_times(label, rows):
    means = [statistics.mean(column) for column in zip(*rows, strict=True)]
    names = ("wall", "user", "system", "nodes")
    columns = [f"{name}={mean:.0f}" for name, mean in zip(names, means, strict=False)]
    print(label, *columns, flush=True)


def load_files(options):
    """Saves each copy from a workspace of its own, so that none is the base of another."""
    binary, workspace = options.binaries[0], options.scratch / f"{options.prefix}-writer"
    generator = random.Random(1)
    for copy in range(options.copies):
        directory = workspace / str(copy)
        directory.mkdir(parents=True)
        for name, history in list_files(options):
            if name.startswith(f"{copy}/"):
                (workspace / name).write_bytes(read_version(options, name, history, 0))
        for index in range(options.small_files // options.copies):
            path = directory / f"small{index % 40}" / f"{index}.txt"
            path.parent.mkdir(exist_ok=True)
            path.write_text(generator.randbytes(generator.randrange(200, 8000)).hex())
        run_command(binary, directory, "init", f"{options.prefix}/{copy}")
        run_command(binary, directory, "save", "-m", "0")
    shutil.rmtree(workspace)
    run_command(binary, options.scratch, "clone", options.prefix, workspace)
    for version in range(1, options.versions):
        save_files(options, list_files(options), version)


def measure_edits(options):
    """After a `load` of one version: saves each edit, and syncs it with every binary."""
    readers = [(binary, options.scratch / f"reader-{binary.name}") for binary in options.binaries]
    for binary, workspace in readers:
        run_command(binary, options.scratch, "clone", options.prefix, workspace)
    times = {binary: {} for binary in options.binaries}
    for version in range(1, options.versions):
        for file in list_files(options):
            save_files(options, [file], version)
            readers.append(readers.pop(0))
            for binary, workspace in readers:
                times[binary].setdefault(file[0], []).append(run_command(binary, workspace, "sync"))
                check_files(options, workspace, [file], version)
    for binary, workspace in sorted(readers):
        print_times(f"sync {binary.name}", [row for rows in times[binary].values() for row in rows])
        for name, rows in times[binary].items() if options.verbose else ():
            print_times(f"  {name}", rows)
        shutil.rmtree(workspace)


def measure_clones(options):
    """After a `load`: clones, and with --back syncs back by that many changes and forward again."""
    workspace, last_version = options.scratch / "clone", options.versions - 1
    steps = [("clone", options.scratch, ["clone", options.prefix, workspace], last_version)]
    if options.back:
        change = str(options.copies + last_version - options.back)
        steps.append(("back", workspace, ["sync", "--change", change], last_version - options.back))
        steps.append(("forward", workspace, ["sync"], last_version))
    for binary in options.binaries:
        for label, directory, arguments, version in steps:
            node_cpu_ms = get_node_cpu_ms(options)
            times = run_command(binary, directory, *arguments)
            times.append(get_node_cpu_ms(options) - node_cpu_ms)
            print_times(f"{label} {binary.name}", [times])
            check_files(options, workspace, list_files(options), version)
        shutil.rmtree(workspace)


def main():
    steps = {"load": load_files, "edits": measure_edits, "clones": measure_clones}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("step", choices=steps)
    parser.add_argument("prefix")
    parser.add_argument("binaries", nargs="+", type=lambda path: Path(path).absolute())
    parser.add_argument("--assets", type=Path, required=True)
    parser.add_argument("--scratch", type=Path, required=True)
    parser.add_argument("--cluster", type=Path, help="cluster.json, for the nodes' CPU time")
    parser.add_argument("--copies", type=int, default=1)
    parser.add_argument("--versions", type=int, default=1)
    parser.add_argument("--small-files", type=int, default=0)
    parser.add_argument("--back", type=int, default=0)
    parser.add_argument("--verbose", action="store_true")
    options = parser.parse_args()
    steps[options.step](options)


if __name__ == "__main__":
    main()
