"""The next holder of a lock does not get the previous holder's save, if that was not the last save under the grant.

Fault: the link between sites b and c is cut; both reach a. With the Python client, ann at site b locks two files, saves
one after the other, and calls `unlock_files(grant, saved=last_version)`. bob at site c locks the first file. Neither the
tree at his grant's number nor the heads at his site have ann's save of it.
Promise: "Edit the files as of the returned `number` or later. Then call `POST /v1/locks/release` with the grant, and with
your last save as `saved_change`". --control: no link is cut. Needs root, unshare and nft.
"""

import os
import sys
import time

from known_support import IS_CONTROL, Deployment, run_reproduction

sys.path.insert(0, os.environ["DELTASTORE_PYTHON_SOURCE"])
from deltastore import Client

# Site c leads the logs of a third of the depots.
DEPOT_COUNT = 12


def find_faults():
    with Deployment({"a": 1, "b": 1, "c": 1}) as deployment:
        ann = Client(deployment.get_url("b1"), deployment.create_token("ann"))
        bob = Client(deployment.get_url("c1"), deployment.create_token("bob"))
        roots = [
            ann.save_file(f"game{index}/hero", b"old", parents=[]) for index in range(DEPOT_COUNT)
        ]
        deployment.require_convergence()
        if not IS_CONTROL:
            deployment.cut_links(["b1"], ["c1"])
            # These saves start the probes of the cut link.
            ann.save_file("other/a", b"content", parents=[])
            bob.save_file("other/c", b"content", parents=[])
            time.sleep(4)
        for index, root in enumerate(roots):
            first_path, last_path = f"game{index}/hero", f"game{index}/villain"
            grant = ann.lock_files(first_path, last_path, workspace="w")
            first_version = ann.save_file(first_path, b"new", parents=[root])
            ann.unlock_files(grant, saved=ann.save_file(last_path, b"new", parents=[]))
            number = bob.lock_files(first_path, workspace="w").number
            has_head = first_version.id in [head.id for head in bob.get_heads(first_path)]
            ids = [head.id for file in bob.get_tree(f"game{index}/", number) for head in file.heads]
            if first_version.id not in ids:
                yield f"bob's grant has number={number}, which lacks ann's save of path={first_path}; has_head={has_head}"


run_reproduction(find_faults)
