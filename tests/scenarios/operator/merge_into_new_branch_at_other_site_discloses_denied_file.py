"""A10: a merge into a new branch of an older branch, saved through another node, discloses a denied file.

`game/task` is created at site a, and cloned, merged and saved at site b before that node's next poll
of the rules. With `--control`, the script waits for that poll before the save.
"""

import time
from functools import partial

from harness import wait_until
from operator_support import IS_CONTROL, Cluster, require, run_script

ATTEMPT_COUNT = 4
POLL_INTERVAL_S = 5


def is_readable(cluster, target):
    return cluster.send_request("GET", target, node="b1")[0] == 200


def check_promise():
    with Cluster() as cluster:
        run = cluster.run_command
        cluster.put_file("game/main/code", b"code")
        cluster.put_file("game/vendor/sdk/secret", b"secret")
        token = cluster.create_token("kim", read=["game/"])
        run("access", "deny", "user:kim", "game/vendor/sdk")
        run("branch", "create", "game/main", "game/release")
        run("branch", "create", "game/vendor/sdk", "game/main/sdk")
        for index in range(1 if IS_CONTROL else ATTEMPT_COUNT):
            branch, directory = f"game/task{index}", cluster.root / f"task{index}"
            run("branch", "create", "game/release", branch)
            has_code = partial(is_readable, cluster, f"/v1/files/{branch}/code")
            require(wait_until(has_code, interval_s=0.01), "no branch at b")
            if IS_CONTROL:
                time.sleep(POLL_INTERVAL_S + 2)
            run("clone", branch, directory, site="b")
            run("merge", "game/main", cwd=directory, site="b")
            run("save", "-m", "Merge main", cwd=directory, site="b")
            require(cluster.wait_for_convergence(), "no convergence")
            time.sleep(POLL_INTERVAL_S + 2)
            path = f"/v1/files/{branch}/sdk/secret"
            require(cluster.send_request("GET", path) == (200, b"secret"), "nothing was merged")
            replies = {
                n: cluster.send_request("GET", path, node=n, token=token) for n in cluster.nodes
            }
            print(
                branch, {n: reply if reply[0] == 200 else reply[0] for n, reply in replies.items()}
            )
            if any(status == 200 for status, _ in replies.values()):
                return False
        return True


run_script(check_promise)
