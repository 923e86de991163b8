"""A site that missed a restore is not `abandoned` if its epoch is above the restored cluster's.

Adding and removing nodes raises the epoch, and `node remove` does not update the operator's directory.
Then all sites go down, so `cluster refresh` is impossible. Sites a and b are installed again from that
directory, c is marked lost, and the backup is restored. Later c returns with its disks.

Promise (docs/operator/backup.md): c is `abandoned` and cannot rejoin. With --control the directory is
refreshed before the outage.
"""

import shutil

from harness import wait_until
from membership_support import Deployment, require_condition, run_reproduction


def check_promise(is_control):
    with Deployment({"a": 3, "b": 1, "c": 1}) as deployment:
        require_condition(
            deployment.save_file("a1", "game/hero", b"hero")[0] == 201, "the save failed"
        )
        deployment.run_setup("a1", "backup", "create", "backup")
        for name in ("a3", "a2"):
            deployment.run_setup("a1", "node", "remove", name)
            deployment.run_setup("a1", "cluster", "status", "--wait", "60")
        print("epoch before the outage:", deployment.get_layout("c1")["epoch"])
        if is_control:
            deployment.run_setup("a1", "cluster", "refresh", "--dir", "cluster")
        for name in deployment.nodes:
            deployment.stop_node(name)
        survivors = ["a1", "b1"] if is_control else deployment.list_site_nodes("a", "b")
        for name in survivors:
            shutil.rmtree(deployment.get_machine_path(name))
            deployment.install_node(name)
            deployment.start_node(name)
        require_condition(
            wait_until(lambda: all(map(deployment.get_status, survivors))), "a node did not start"
        )
        deployment.run_setup("a1", "site", "mark-lost", "c", "--yes")
        deployment.run_setup("a1", "cluster", "status", "--wait", "60")
        deployment.run_setup("a1", "backup", "restore", "backup")
        deployment.start_node("c1")
        is_abandoned = wait_until(lambda: deployment.get_status("c1")["is_abandoned"], 10)
        result = deployment.run_cli("a1", "site", "rejoin", "c")
        print(
            f"is_abandoned={is_abandoned}; rejoin: status={result.returncode} {result.stdout}{result.stderr}"
        )
        print(deployment.run_cli("a1", "cluster", "status").stdout)
        return is_abandoned and result.returncode != 0


run_reproduction(check_promise)
