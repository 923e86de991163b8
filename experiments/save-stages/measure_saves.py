"""Times whole `save` commands of each binary alternately, on one cluster with 80 ms between sites.

Usage: measure_saves.py SCRATCH BINARY[,BINARY...] HISTORY[,HISTORY...]...

A HISTORY is a directory with at least 4 versions of one file, and those that commas join are one
change. It times an edit, the first save after one sync and, with 9 versions, that after four syncs.
The nodes run the first binary on half of the cores, and the commands get the others. A cell is wall
ms, CPU ms and MB of page faults. TRACES=DIR keeps the phases of each timed command and of the nodes.
"""

import json
import os
import resource
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

CORES = sorted(os.sched_getaffinity(0))
NODE_CORES, CLIENT_CORES = CORES[: len(CORES) // 2], CORES[len(CORES) // 2 :][:8]
TRACE_DIRECTORY = os.environ.get("TRACES")
# The author of each version. Bob's save is timed unless it is the first.
AUTHORS = ["bob", "bob", "ann", "bob", "ann", "ann", "ann", "ann", "bob"]


def start_cluster(binary: str, root: Path) -> tuple[subprocess.Popen[bytes], dict[str, str]]:
    command = [binary, "dev", "--dir", str(root / "cluster"), "--nodes-per-site", "1"]
    command += ["--wan-rtt-ms", "80", "--wan-mbit-s", "1000"]
    os.sched_setaffinity(0, NODE_CORES)
    environment = os.environ | {"DELTASTORE_LOG": "info,phases=debug"}
    with Path(TRACE_DIRECTORY or root, "nodes.log").open("wb") as log:
        process = subprocess.Popen(command, stdout=log, stderr=log, env=environment)
    os.sched_setaffinity(0, CLIENT_CORES)
    while not (root / "cluster/cluster.json").exists():
        time.sleep(0.1)
    time.sleep(1)
    manifest = json.loads((root / "cluster/cluster.json").read_text())
    url = manifest["nodes"][0]["url"]
    return process, {"DELTASTORE_URL": url, "DELTASTORE_TOKEN": manifest["token"]}


def measure_change(
    binary: str, histories: list[Path], root: Path, connection: dict[str, str]
) -> list[str]:
    depot, cells = f"cost{time.time_ns()}", []

    def run_command(user: str, *arguments: str, trace: str = "") -> bytes:
        environment = os.environ | connection | {"DELTASTORE_TRACE": trace}
        environment["DELTASTORE_CACHE_DIR"] = str(root / f"cache-{user}")
        environment["XDG_CACHE_HOME"] = environment["DELTASTORE_CONFIG_DIR"] = str(root / "config")
        command = [binary, *arguments]
        result = subprocess.run(
            command, cwd=root / user, env=environment, capture_output=True, check=False
        )
        assert result.returncode in (0, 3), result
        return result.stderr

    for user in ("ann", "bob"):
        (root / user).mkdir()
        run_command(user, "init", depot)
    versions = zip(*(sorted(history.iterdir()) for history in histories), strict=False)
    for index, (author, paths) in enumerate(zip(AUTHORS, versions, strict=False)):
        if author == "ann":
            run_command("ann", "sync")
        for path in paths:
            shutil.copyfile(path, root / author / path.parent.name)
        if author == "ann" or index == 0:
            run_command(author, "save", "-m", "edit", "--trust-parents")
            run_command("bob", "sync")
            continue
        time.sleep(0.1)
        start_time, before = time.monotonic(), resource.getrusage(resource.RUSAGE_CHILDREN)
        trace = run_command("bob", "save", "-m", "edit", trace="1" if TRACE_DIRECTORY else "")
        wall_s, after = time.monotonic() - start_time, resource.getrusage(resource.RUSAGE_CHILDREN)
        cpu_s = after.ru_utime + after.ru_stime - before.ru_utime - before.ru_stime
        fault_mb = (after.ru_minflt - before.ru_minflt) * 4096 / 1e6
        cells.append(f"{1000 * wall_s:4.0f}; {1000 * cpu_s:4.0f}; {fault_mb:3.0f}")
        if TRACE_DIRECTORY:
            name = f"{histories[0].name}-{len(histories)}-{Path(binary).name}-{index}"
            Path(TRACE_DIRECTORY, name).write_bytes(trace)
        if b"--trust-parents" in trace:
            cells[-1] += " refused"
            run_command("bob", "save", "-m", "edit", "--trust-parents")
    return cells


def main() -> None:
    binaries = sys.argv[2].split(",")
    with tempfile.TemporaryDirectory(dir=sys.argv[1]) as root:
        process, connection = start_cluster(binaries[0], Path(root))
        try:
            for change in sys.argv[3:]:
                histories = [Path(history) for history in change.split(",")]
                for binary in binaries:
                    with tempfile.TemporaryDirectory(dir=root) as directory:
                        cells = measure_change(binary, histories, Path(directory), connection)
                    name = "+".join(history.name for history in histories)[-24:]
                    print(f"{name:24} {Path(binary).name:16}", *cells, sep=" | ", flush=True)
        finally:
            process.terminate()
            process.wait()


if __name__ == "__main__":
    main()
