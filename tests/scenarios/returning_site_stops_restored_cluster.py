"""A site that missed a restore stops the whole restored cluster, and `site mark-lost` does not help.

The cluster was restored once. Later it is restored again from the operator's one directory, while site c is
down and marked lost. Then c starts with its disks.
--recovery: no earlier restore; instead a two-site cluster once had `mark-lost --force` and `rejoin`.
--control: the operator ran `cluster refresh` after the earlier restore or rejoin.
Promise (backup.md): c is `abandoned`, answers no user, and the restored cluster keeps serving.
"""

import sys

from harness import wait_until
from known_support import IS_CONTROL, Deployment, require_condition, require_reply, run_reproduction

IS_RECOVERY = "--recovery" in sys.argv


def find_faults():
    with Deployment({"a": 1, "c": 1} if IS_RECOVERY else {"a": 1, "b": 1, "c": 1}) as cluster:

        def run_command(*arguments):
            cluster.run_setup("a1", *arguments)

        def mark_lost():
            run_command("site", "mark-lost", "c", "--yes", *["--force"] * IS_RECOVERY)
            require_condition(
                wait_until(lambda: cluster.get_site_states("a1")["c"] == "lost"), "c is not lost"
            )

        require_reply(cluster.save_file("a1", "game/hero", b"hero"), 201)
        run_command("backup", "create", "backup")
        if IS_RECOVERY:
            cluster.stop_node("c1")
            mark_lost()
            cluster.start_node("c1")
            run_command("site", "rejoin", "c")
        else:
            cluster.reinstall_nodes(["a1", "b1", "c1"])
            cluster.require_convergence()
            run_command("backup", "restore", "backup")
        run_command("cluster", "status", "--wait", "60")
        run_command("backup", "create", "backup")
        if IS_CONTROL:
            run_command("cluster", "refresh", "--dir", "cluster")
        cluster.reinstall_nodes(["a1"] if IS_RECOVERY else ["a1", "b1"])
        mark_lost()
        if IS_RECOVERY:
            cluster.append_to_topology("b1", "b")
            run_command("site", "add", "b")
            cluster.install_node("b1")
            cluster.start_node("b1")
        run_command("cluster", "status", "--wait", "60")
        run_command("backup", "restore", "backup")
        require_reply(cluster.save_file("a1", "game/new", b"new"), 201)
        cluster.start_node("c1")
        if not wait_until(lambda: cluster.get_status("c1").get("is_abandoned")):
            yield "c1 is not abandoned"
        if cluster.get_layout("a1")["split"]:
            yield "the restored cluster takes site c for a second cluster"
        for name, expected_status in [("a1", 200), ("c1", 503)]:
            status = cluster.send_request(name, "GET", "/v1/files/game/hero")[0]
            if status != expected_status:
                yield f"a read at node={name} gives status={status}"


run_reproduction(find_faults)
