"""A node whose volume has no free inode refuses large saves, while its status shows no full disk.

Needs root, unshare and nft.
"""

import os
import subprocess
from contextlib import suppress

from harness import wait_until
from known_support import Deployment, require_condition, run_reproduction

INODE_COUNT = 200


def find_faults():
    cluster = Deployment({"a": 1, "b": 1})
    volume = cluster.get_machine_path("a1") / "data"
    volume.mkdir(exist_ok=True)
    options = f"size=512m,nr_inodes={INODE_COUNT}"
    subprocess.run(["mount", "-t", "tmpfs", "-o", options, "tmpfs", volume], check=True)
    cluster.mounts.append(volume)
    with cluster:
        require_condition(not cluster.get_status("a1")["is_disk_full"], "the new disk is full")
        files = [volume / f"other{index}" for index in range(INODE_COUNT)]
        with suppress(OSError):
            for file in files:
                file.touch()
        require_condition(os.statvfs(volume).f_favail == 0, "an inode is free")
        if not wait_until(lambda: cluster.get_status("a1")["is_disk_full"], 20):
            yield "the status shows no full disk"
        if (reply := cluster.save_file("a1", "game/small", b"small"))[0] != 201:
            yield f"a save that needs no new file gets {reply}"
        for file in files:
            file.unlink(missing_ok=True)
        if not wait_until(lambda: not cluster.get_status("a1")["is_disk_full"], 20):
            yield "the disk stays full"


run_reproduction(find_faults)
