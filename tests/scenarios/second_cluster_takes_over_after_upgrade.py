"""A second cluster silently marks the real one lost if the real one's recovery happened under 0.3.0.

Under 0.3.0: c is marked lost; b is cut off; a forces the loss of b, and c rejoins. All nodes are upgraded.
At b, an operator forces the loss of a and adds d, with the same directory. Both halves save; the links return.
--late-upgrade: the whole split happens under 0.3.0.
--control: all steps use the new binary. DELTASTORE_RELEASE_BIN names 0.3.0, so tests/upgrade runs this.
--later-epoch: the second cluster has the later epoch when the links return.
Promise (failures.md): b's commands are refused, or both halves give 503 until the operator chooses one.
"""

import os
import shutil
import sys

import known_support
from harness import wait_until
from known_support import IS_CONTROL, Deployment, require_condition, require_reply, run_reproduction

IS_LATE_UPGRADE = "--late-upgrade" in sys.argv


def find_faults():
    new_binary = known_support.BINARY
    if not IS_CONTROL:
        known_support.BINARY = os.environ["DELTASTORE_RELEASE_BIN"]
    with Deployment({"a": 1, "b": 1, "c": 1}) as cluster:

        def upgrade_nodes():
            for name in cluster.nodes:
                cluster.stop_node(name, 15)
            known_support.BINARY = new_binary
            for name in cluster.nodes:
                cluster.start_node(name)
            if not IS_LATE_UPGRADE:
                cluster.require_convergence(["a1", "c1"])

        def run_change(name, *arguments):
            cluster.run_setup(name, *arguments)
            cluster.run_setup(name, "cluster", "status", "--wait", "60")

        require_reply(cluster.save_file("a1", "game/hero", b"hero"), 201)
        directory = cluster.directory
        if IS_CONTROL:
            # The new binary records b's loss in the directory, so a split needs a copy.
            directory = shutil.copytree(directory, cluster.root / "copy")
        run_change("a1", "site", "mark-lost", "c")
        cluster.cut_links(["b1"], ["a1", "c1"])
        cluster.run_setup("a1", "site", "mark-lost", "b", "--force", "--yes")
        require_condition(
            wait_until(lambda: cluster.get_site_states("a1")["b"] == "lost"), "b is not lost"
        )
        run_change("a1", "site", "rejoin", "c")
        if not IS_LATE_UPGRADE:
            upgrade_nodes()
        version = require_reply(cluster.save_file("a1", "game/real", b"real work"), 201)
        original = shutil.copytree(cluster.directory, cluster.root / "original")
        cluster.directory = directory
        cluster.run_setup(
            "b1", "site", "mark-lost", "a", "--force", "--yes", *["--dir", directory] * IS_CONTROL
        )
        require_condition(
            wait_until(lambda: cluster.get_site_states("b1")["a"] == "lost"), "a is not lost"
        )
        for _ in range(6 * ("--later-epoch" in sys.argv)):
            cluster.run_setup("b1", "site", "rejoin", "b", "--dir", directory)
        cluster.append_to_topology("d1", "d")
        cluster.run_setup("b1", "site", "add", "d", "--dir", directory)
        cluster.cut_links(["d1"], ["a1", "c1"])
        cluster.install_node("d1")
        cluster.start_node("d1")
        require_condition(
            wait_until(lambda: cluster.save_file("b1", "game/second", b"x")[0] == 201), "no split"
        )
        if IS_LATE_UPGRADE:
            upgrade_nodes()
        cluster.restore_links()
        target = f"/v1/files/game/real?version={version['id']}"

        def read_statuses(*names):
            return {cluster.send_request(name, "GET", target)[0] for name in names}

        def has_recorded_split():
            return all(cluster.get_layout(name).get("split") for name in cluster.nodes)

        wait_until(lambda: has_recorded_split() or cluster.get_site_states("a1").get("a") == "lost")
        if cluster.get_site_states("a1").get("a") == "lost":
            yield "the first cluster has adopted the layout of the second"
            return
        if not has_recorded_split() or read_statuses(*cluster.nodes) != {503}:
            yield "a half still answers after the links returned"
            return
        cluster.run_setup("a1", "site", "mark-lost", "b", "--dir", original)
        if not wait_until(lambda: read_statuses("a1", "c1") == {200}):
            yield "the chosen half does not serve its acknowledged version"


run_reproduction(find_faults)
