"""A site that is unreachable for DELTASTORE_RETRY_TIMEOUT_S gives EIO.

Trigger: the site stops soon after a mount (or an update), and 56 programs then open files in different
directories, as `make -j` does. The first 15 get EIO after the timeout. The others get it one at a time,
each a whole timeout later, and SIGKILL does not end them meanwhile. With the default of 15 s, the last
waits for 10 minutes. The control has 12 programs.
"""

import errno
import os
import time
from concurrent.futures import ThreadPoolExecutor

import harness
from farms_support import IS_CONTROL, Mount, create_client, require, run_scenario, save_files

RETRY_TIMEOUT_S = 2
READER_COUNT = 12 if IS_CONTROL else 56
# The slowest error may take this many times as long as the fastest, so the machine's speed does not count.
RATIO_MAX = 10


def check_promise():
    with harness.Cluster(site_count=2) as cluster:
        save_files(
            create_client(cluster),
            {f"game/main/module{index}/main.c": b"code" for index in range(READER_COUNT)},
        )
        variables = {"DELTASTORE_RETRY_TIMEOUT_S": str(RETRY_TIMEOUT_S)}
        with Mount(cluster, "game/main", cluster.root / "tree", variables=variables) as mount:
            cluster.stop_node("a1")

            def measure_error_time_s(index):
                start_time = time.monotonic()
                try:
                    os.stat(mount.directory / f"module{index}/main.c")
                except OSError as error:
                    require(error.errno == errno.EIO, f"unexpected {error=}")
                return time.monotonic() - start_time

            with ThreadPoolExecutor(READER_COUNT) as pool:
                times_s = sorted(pool.map(measure_error_time_s, range(READER_COUNT)))
        print(f"expected: every program gets EIO after about {RETRY_TIMEOUT_S} s")
        print(f"actual, in seconds: {[round(time_s) for time_s in times_s]}")
        return times_s[-1] <= RATIO_MAX * max(times_s[0], RETRY_TIMEOUT_S)


run_scenario(check_promise)
