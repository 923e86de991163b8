"""`LAG` and `deltastore_replication_lag_seconds` fall to 0 while the same content stays missing.

Trigger: a node lacks a content whose only holder is down, until its fetch has failed seven times.
The control stops observing after 15 s, before that failure.
"""

import os
import shutil
import signal
import time

from harness import wait_until, write_file
from operator_support import IS_CONTROL, Cluster, require, run_script


def check_promise():
    with Cluster(site_count=2) as cluster:
        config_path, disk = cluster.root / "cluster/a1/node.toml", cluster.root / "disk"
        write_file(disk / "deltastore.label", "")
        config_path.write_text(f'content_directories = ["{disk}"]\n' + config_path.read_text())
        cluster.send_signal("a1", signal.SIGHUP)
        time.sleep(1)
        cluster.wait_until_healthy()
        cluster.put_file("game/hero.bin", os.urandom(10_000))
        cluster.wait_until_healthy()
        cluster.stop_node("b1")
        shutil.rmtree(disk)
        require(
            wait_until(lambda: cluster.get_status("a1")["missing_count"] == 1, 30),
            "no content is missing",
        )
        start_time = time.time()
        while (expected_s := time.time() - start_time) < (15 if IS_CONTROL else 70):
            status = cluster.get_status("a1")
            actual_s = status["oldest_missing_age_ms"] / 1000
            if status["missing_count"] == 1 and actual_s < expected_s - 5:
                print(
                    f"expected: LAG of at least {expected_s:.0f} s\nactual: {actual_s:.1f} s, with missing_count=1"
                )
                return False
            time.sleep(1)
        return True


run_script(check_promise)
