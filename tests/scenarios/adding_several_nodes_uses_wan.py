"""Adding several nodes to a site fetches contents from other sites, although the site has them.

Fault: none. Six nodes are added to a site of three that holds 60 MB, and are started together. A new
owner asks only the first three holders of its site before it asks another site. After several
additions the old owner is often not among them, so the content crosses the WAN.

Promise: "Adding or draining a node uses only the LAN" (M3, capacity.md).

`--control` adds one node. Needs root, unshare and nft.
"""

import os

from membership_support import Deployment, require_condition, run_reproduction

FILE_COUNT, FILE_BYTES = 2000, 30_000
# Allows for digests and votes.
WAN_BYTES_MAX = FILE_COUNT * FILE_BYTES // 40


def check_wan_bytes(is_control):
    with Deployment({"a": 3, "b": 1, "c": 1}) as deployment:

        def count_sent_bytes():
            return sum(deployment.get_status(name)["wan_bytes_sent"] for name in ("b1", "c1"))

        for index in range(FILE_COUNT):
            status, _ = deployment.save_file("a1", f"game/file{index}", os.urandom(FILE_BYTES))
            require_condition(status == 201, f"save: status={status}")
        deployment.run_setup("a1", "cluster", "status", "--wait", 60)
        initial_bytes = count_sent_bytes()
        names = [f"a{number}" for number in range(4, 5 if is_control else 10)]
        for name in names:
            deployment.append_to_topology(name, "a")
            deployment.run_setup("a1", "node", "add", name)
        for name in names:
            deployment.install_node(name)
            deployment.start_node(name)
        deployment.run_setup("a1", "cluster", "status", "--wait", 120)
        wan_bytes = count_sent_bytes() - initial_bytes
        moved_bytes = sum(deployment.get_status(name)["content_bytes"] for name in names)
        print(f"moved_bytes={moved_bytes} bytes sent by other sites={wan_bytes}")
        return wan_bytes <= WAN_BYTES_MAX


run_reproduction(check_wan_bytes)
