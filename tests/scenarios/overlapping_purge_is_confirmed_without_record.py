"""A site with full disks confirms a purge that it lacks, if it has an earlier one of the last content.

It then serves the other content after a restart.
--control: there is no earlier purge.
Needs root, unshare and nft.
"""

import contextlib
import os
import subprocess

from harness import wait_until
from known_support import IS_CONTROL, Deployment, require_condition, require_reply, run_reproduction

PATH = "game/config.ini"


def find_faults():
    cluster = Deployment({"a": 1, "b": 1, "c": 1})
    volume = cluster.get_machine_path("c1")
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=200m", "tmpfs", volume], check=True)
    cluster.mounts.append(volume)
    cluster.install_node("c1")
    with cluster:
        versions = [
            require_reply(cluster.save_file("a1", PATH, text), 201) for text in (b"1", b"2")
        ]
        ids = [version["id"] for version in sorted(versions, key=lambda version: version["hash"])]
        if not IS_CONTROL:
            arguments = ("purge", PATH, "--version", ids[1], "--yes")
            is_purged = wait_until(lambda: cluster.run_logged("a1", *arguments).returncode == 0)
            require_condition(is_purged, "the earlier purge is not confirmed")
        cluster.run_setup("a1", "cluster", "status", "--wait", 60)
        with open(volume / "filler", "wb", buffering=0) as file, contextlib.suppress(OSError):
            while True:
                file.write(bytes(1 << 20))
        # These records use up the space that c1 has allocated or measured before.
        for index in range(100):
            query = f"?message={os.urandom(6000).hex()}"
            cluster.save_file("a1", f"game/file{index}", b"content", query)
        replies = []

        def send_purge():
            replies.append(
                cluster.send_request("a1", "POST", "/v1/purges", {"path": PATH, "versions": ids})
            )
            return replies[-1][0] == 201

        require_condition(wait_until(send_purge), f"replies={replies}")
        status, listing = cluster.send_request("c1", "GET", "/v1/purges")
        purge = replies[-1][1]
        require_condition(status != 200 or purge["id"] not in str(listing), "c1 stored the purge")
        if "c" not in purge.get("unconfirmed_nodes", {}):
            yield "site c confirmed a purge that it has not stored"


run_reproduction(find_faults)
