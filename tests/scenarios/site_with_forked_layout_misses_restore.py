"""A site that missed a restore is not `abandoned` if its layout has a site that the restored one lacks.

Site d is added. Later c and d fail, and a and b are reinstalled from a copy of the operator's directory
from before that addition, and restored. Then c starts with its disks.
--lost-voter: instead of that addition, the cluster is restored once, and b is marked lost.
--rejoin: only `site rejoin` is checked.
--control: no site is added.
Promise (backup.md): c is `abandoned`, answers no user, cannot rejoin, and can be backed up.
"""

import shutil
import sys

from harness import wait_until
from known_support import IS_CONTROL, Deployment, require_condition, require_reply, run_reproduction


def find_faults():
    with Deployment({"a": 1, "b": 1, "c": 1}) as cluster:

        def run_command(*arguments):
            cluster.run_setup("a1", *arguments)

        directory, copy = cluster.root / "cluster", cluster.root / "copy"
        run_command("backup", "create", "backup")
        shutil.copytree(directory, copy)
        if "--lost-voter" in sys.argv:
            cluster.reinstall_nodes(["a1", "b1", "c1"])
            cluster.require_convergence()
            run_command("backup", "restore", "backup")
            # So that the epoch of c exceeds that of the restored cluster.
            for command in (
                ["mark-lost", "b", "--yes"],
                ["rejoin", "b"],
                ["mark-lost", "b", "--yes"],
            ):
                run_command("site", *command)
                run_command("cluster", "status", "--wait", "60")
        elif not IS_CONTROL:
            cluster.append_to_topology("d1", "d")
            run_command("site", "add", "d")
            cluster.install_node("d1")
            cluster.start_node("d1")
        require_reply(cluster.save_file("a1", "game/later", b"later"), 201)
        run_command("cluster", "status", "--wait", "60")
        shutil.rmtree(directory)
        copy.rename(directory)
        cluster.reinstall_nodes(["a1", "b1"])
        run_command("site", "mark-lost", "c", "--yes")
        run_command("cluster", "status", "--wait", "60")
        run_command("backup", "restore", "backup")
        cluster.start_node("c1")
        require_condition(wait_until(lambda: cluster.get_status("c1")), "c1 did not start")
        if cluster.run_logged("a1", "site", "rejoin", "c").returncode != 1:
            yield "site c may rejoin"
        if "--rejoin" in sys.argv:
            return
        timeout_s = 15 if "--lost-voter" in sys.argv else 60
        if not wait_until(lambda: cluster.get_status("c1").get("is_abandoned"), timeout_s):
            yield "c1 is not abandoned"
            return
        if (status := cluster.send_request("c1", "GET", "/v1/files/game/later")[0]) != 503:
            yield f"a read at c1 gives status={status}"
        if cluster.run_logged("c1", "backup", "create", "rescue").returncode != 0:
            yield "site c cannot be backed up"


run_reproduction(find_faults)
