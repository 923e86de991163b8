"""Only a conflict, a lost change, an unreachable site, a revoked token or a purge gives EIO.

Trigger: 64 threads read different files above 1 MiB from one mount with default settings, while each
`mkdir` on the agent's disk takes 100 ms (injected with strace). Every download creates its directory under
one file lock, and fails if it does not get that within 250 ms. The control injects no delay.
"""

import collections
import errno
from concurrent.futures import ThreadPoolExecutor

import harness
from farms_support import IS_CONTROL, Mount, create_client, run_scenario, save_files

FILE_COUNT = 64
MKDIR_DELAY_US = 100_000


def create_content(index):
    return b"%08d" % index * 140_000


def check_promise():
    with harness.Cluster(site_count=2) as cluster:
        save_files(
            create_client(cluster),
            {f"game/main/{index}.bin": create_content(index) for index in range(FILE_COUNT)},
        )
        # With --daemonize, the mount stays the child process.
        wrapper = [
            "strace",
            "--daemonize",
            "--follow-forks",
            "--seccomp-bpf",
            "--output=/dev/null",
            "--trace=mkdir,mkdirat",
            f"--inject=mkdir,mkdirat:delay_exit={MKDIR_DELAY_US}",
        ]
        with Mount(
            cluster, "game/main", cluster.root / "tree", wrapper=() if IS_CONTROL else wrapper
        ) as mount:

            def read_file(index):
                try:
                    return (
                        "right"
                        if (mount.directory / f"{index}.bin").read_bytes() == create_content(index)
                        else "wrong"
                    )
                except OSError as error:
                    return errno.errorcode[error.errno]

            with ThreadPoolExecutor(8 if IS_CONTROL else FILE_COUNT) as pool:
                results = collections.Counter(pool.map(read_file, range(FILE_COUNT)))
            print(f"expected: {FILE_COUNT} right files, since every node runs")
            print(f"actual: {dict(results)}", *mount.read_log().splitlines()[:1], sep="\n")
            return results == {"right": FILE_COUNT}


run_scenario(check_promise)
