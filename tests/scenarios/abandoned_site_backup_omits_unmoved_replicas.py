"""The backup of an abandoned site exits with 0 without the versions of catalog replicas that had yet to move.

Site c fails soon after `node add`, before its replicas have moved. (Site b is down meanwhile, which defers
the moves.) It is marked lost, and the others are restored from an older backup. When all nodes of c return
with their disks, `backup create NEW_DIR` prints "complete", but lacks whole depots. The next step of the
procedure erases their only copies.

Promise (docs/operator/backup.md): "To keep the versions that only its site has, run `backup create NEW_DIR`
with that site's URL"; a backup "holds everything that was acknowledged before the command began".
--control: the replicas move before the site fails.
--large: site c grows from three nodes to six, instead of from one to two.
"""

import os
import sys

from harness import wait_until
from membership_support import Deployment, require_condition, run_reproduction
from restore_support import print_result, read_version, save_version

NODE_COUNT = 3 if "--large" in sys.argv else 1


def check_promise(is_control):
    with Deployment({"a": 1, "b": 1, "c": NODE_COUNT}) as deployment:

        def wait_for_cluster():
            deployment.run_setup("a1", "cluster", "status", "--wait", "60")

        def is_backed_up(version):
            arguments = [version["path"], "--version", version["id"], "-o", version["id"]]
            return deployment.run_cli(None, "backup", "get", "rescue", *arguments).returncode == 0

        survivors = ["a1", "b1"]
        first = save_version(deployment, "game/first", b"first")
        deployment.run_setup("a1", "backup", "create", "backup")
        versions = [
            save_version(deployment, f"depot-{index}/file", os.urandom(1000), node="c1")
            for index in range(40)
        ]
        wait_for_cluster()
        added_names = [f"c{NODE_COUNT + number}" for number in range(1, NODE_COUNT + 1)]
        for name in added_names:
            deployment.append_to_topology(name, "c")
        lost_names = deployment.list_site_nodes("c")
        if not is_control:
            deployment.cut_links(["b1"], ["a1", *lost_names])
        for name in added_names:
            deployment.run_setup("a1", "node", "add", name)
            deployment.install_node(name)
            deployment.start_node(name)
            require_condition(
                wait_until(lambda: read_version(deployment, name, first)[0] == 200),
                f"node={name} does not serve",
            )
        if is_control:
            wait_for_cluster()
        for name in lost_names:
            deployment.stop_node(name)
        deployment.restore_links()
        require_condition(
            wait_until(lambda: deployment.run_cli("a1", "site", "mark-lost", "c").returncode == 0),
            "site c was not marked lost",
        )
        wait_for_cluster()
        for name in survivors:
            deployment.stop_node(name)
            deployment.erase_disk(name)
        for name in survivors:
            deployment.start_node(name)
        wait_for_cluster()
        deployment.run_setup("a1", "backup", "restore", "backup")

        for name in lost_names:
            deployment.start_node(name)
        require_condition(
            wait_until(lambda: all(deployment.get_status(n)["is_abandoned"] for n in lost_names)),
            "a node of site c is not abandoned",
        )
        result = print_result(
            "create", deployment.run_cli(lost_names, "backup", "create", "rescue")
        )
        print_result("verify", deployment.run_cli(None, "backup", "verify", "rescue"))
        missing_paths = [version["path"] for version in versions if not is_backed_up(version)]
        print(f"{len(missing_paths)} of {len(versions)} versions are missing: {missing_paths}")
        return result.returncode == 0 and not missing_paths


run_reproduction(check_promise)
