"""The versions that only an abandoned site has cannot be backed up if one of its nodes holds no record.

Site c has six nodes and the cluster one depot, so some nodes hold contents but no catalog record.
It is marked lost, and the others are restored from an older backup. When c returns, those nodes adopt
the new history, and refuse their contents to the abandoned nodes that have the records.

Promise (docs/operator/backup.md, "Nodes that missed the restore"): a node that kept its disks is
`abandoned`, and `backup create NEW_DIR` with that site's URL keeps the versions that only it has.
With --control the site has three nodes, each of which holds every record.
"""

import os

from harness import wait_until
from membership_support import Deployment, require_condition, run_reproduction


def check_promise(is_control):
    with Deployment({"a": 1, "b": 1, "c": 3 if is_control else 6}) as deployment:
        survivors, lost_names = ["a1", "b1"], deployment.list_site_nodes("c")
        require_condition(
            deployment.save_file("a1", "game/first", b"first")[0] == 201, "a save failed"
        )
        deployment.run_setup("a1", "backup", "create", "backup")
        for index in range(30):
            status, reply = deployment.save_file("c1", f"game/later-{index}", os.urandom(1000))
            require_condition(status == 201, f"a save got status={status}: {reply}")
        require_condition(deployment.wait_for_convergence(list(deployment.nodes)), "no convergence")
        for name in lost_names:
            deployment.stop_node(name)
        deployment.run_setup("a1", "site", "mark-lost", "c", "--yes")
        deployment.run_setup("a1", "cluster", "status", "--wait", "60")
        for name in survivors:
            deployment.stop_node(name)
            deployment.erase_disk(name)
        for name in survivors:
            deployment.start_node(name)
        require_condition(
            deployment.wait_for_convergence(survivors), "the empty nodes did not start"
        )
        deployment.run_setup("a1", "backup", "restore", "backup")

        epoch = deployment.get_layout("a1")["epoch"]
        for name in lost_names:
            deployment.start_node(name)
        require_condition(
            wait_until(
                lambda: all(deployment.get_status(name)["epoch"] >= epoch for name in lost_names)
            ),
            f"site c did not reach epoch={epoch}",
        )
        print({name: deployment.get_status(name).get("is_abandoned") for name in lost_names})
        print(deployment.run_cli("a1", "cluster", "status").stdout)
        for index, names in enumerate([lost_names, *lost_names]):
            directory = f"rescue-{index}"
            result = deployment.run_cli(
                names,
                "backup",
                "create",
                directory,
                environment={
                    "DELTASTORE_RETRY_TIMEOUT_S": "20" if index == 0 else "2",
                    "DELTASTORE_DISCOVER_NODES": str(index == 0).lower(),
                },
            )
            print(
                f"nodes={names}: status={result.returncode} {(result.stdout + result.stderr).strip()[-330:]}"
            )
            if (
                result.returncode == 0
                and "31" in deployment.run_cli(None, "backup", "verify", directory).stdout.split()
            ):
                return True
        return False


run_reproduction(check_promise)
