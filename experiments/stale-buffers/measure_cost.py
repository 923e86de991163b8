"""Times the first save after a sync, with --trust-parents and then with the check of each binary.

Usage: measure_cost.py HISTORIES cloned|saved BINARY...

HISTORIES/*/NAME holds the versions of one file. The workspace has cloned or saved the first, syncs
the second and saves the third. DELTASTORE_URL and DELTASTORE_TOKEN name the cluster.
"""

import os
import resource
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path


def get_cpu_time_s() -> float:
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


def measure_save(history: Path, binary: str, options: list[str], root: Path) -> str:
    versions, depot = sorted(history.iterdir()), f"cost{time.time_ns()}"

    def run_command(user: str, *arguments: str) -> None:
        environment = os.environ | {"DELTASTORE_CACHE_DIR": str(root / f"cache-{user}")}
        command = [binary, *arguments]
        subprocess.run(command, cwd=root / user, env=environment, check=True, capture_output=True)

    for user in ("ann", "bob"):
        (root / user).mkdir()
        run_command(user, "init", depot)
    first_author = "bob" if sys.argv[2] == "saved" else "ann"
    for author, version in zip([first_author, "ann"], versions, strict=False):
        shutil.copyfile(version, root / author / history.name)
        run_command(author, "save", "-m", "edit")
        for user in ("ann", "bob"):
            run_command(user, "sync")
    shutil.copyfile(versions[2], root / "bob" / history.name)
    time.sleep(0.05)
    start_time, start_cpu_s = time.monotonic(), get_cpu_time_s()
    run_command("bob", "save", "-m", "edit", *options)
    return f"{time.monotonic() - start_time:.2f} s, CPU {get_cpu_time_s() - start_cpu_s:.2f} s"


def main() -> None:
    binaries = sys.argv[3:]
    runs = [(binaries[-1], ["--trust-parents"]), *((binary, []) for binary in binaries)]
    for history in sorted(Path(sys.argv[1]).glob("*/*")):
        results = []
        for binary, options in runs:
            with tempfile.TemporaryDirectory() as directory:
                results.append(measure_save(history, binary, options, Path(directory)))
        print(history.name, *results, sep=" | ", flush=True)


if __name__ == "__main__":
    main()
