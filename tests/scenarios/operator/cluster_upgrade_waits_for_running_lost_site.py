"""`cluster upgrade` reports a failure after it has upgraded every node.

Trigger: a site that is marked lost is running again, and has not rejoined yet. Its nodes are never `ready`,
so the command waits for all of `--wait` (300 s by default), and `--skip` refuses a node that is up.
The control marks no site lost.
"""

import os

from harness import wait_until
from operator_support import IS_CONTROL, Cluster, link_node_binaries, require, run_script


def check_promise():
    with Cluster(site_count=3) as cluster:
        install_binary = link_node_binaries(cluster)
        if not IS_CONTROL:
            cluster.stop_node("c1")
            cluster.run_command("site", "mark-lost", "c")
            cluster.wait_until_healthy()
            cluster.start_node("c1")
            require(
                wait_until(
                    lambda: cluster.get_status("c1")["epoch"] == cluster.get_status("a1")["epoch"]
                ),
                "node=c1 has not heard that its site is lost",
            )
        require(
            wait_until(
                lambda: (
                    cluster.run_command("cluster", "upgrade", "--dry-run", statuses=None).returncode
                    == 0
                )
            ),
            "not every node reports its binaries",
        )
        install_binary()
        if not IS_CONTROL:
            skip = cluster.run_command(
                "cluster", "upgrade", "--dry-run", "--skip", "c1", statuses=None
            )
            print(f"with --skip c1: exit status {skip.returncode}: {skip.stderr.strip()}")
        result = cluster.run_command("cluster", "upgrade", "--wait", "45", statuses=None)
        upgraded_names = [
            name
            for name, node in cluster.nodes.items()
            if os.readlink(f"/proc/{node['pid']}/exe").endswith("-next")
        ]
        problems = cluster.run_json("cluster", "status")["problems"]
        print(
            "expected: exit status 0 once every node runs the new binary and the active sites are ready"
        )
        print(
            f"actual: exit status {result.returncode}, upgraded nodes={upgraded_names}, problems={problems}"
        )
        print(result.stderr)
        if result.returncode == 0 or not upgraded_names:
            return True
        require(not problems, "the active sites have not settled")
        return False


run_script(check_promise)
