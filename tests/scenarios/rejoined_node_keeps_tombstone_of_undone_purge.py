"""A content disk keeps the tombstone of a purge that a restore has undone, so its site never gets the version.

Site c has content disks. A file is purged, c loses the disk of its data directory and is marked lost,
and the others are restored from a backup that has the file. c starts with an empty data directory, as
docs/operator/operations.md says for a lost SSD. It is not `abandoned`, and `site rejoin` accepts it.

Promise: the site gets every version, or is refused. With --control there is no purge.
With --unmarked the disk does not name the history of its tombstones, as after 0.3.0.
"""

import os
import shutil
import sys

from harness import wait_until, write_file
from membership_support import Deployment, require_condition, run_reproduction


def check_promise(is_control):
    deployment = Deployment({"a": 1, "b": 1, "c": 1})
    disk, config = deployment.root / "disk", deployment.get_machine_path("c1") / "node.toml"
    write_file(disk / "deltastore.label", b"")
    lines = [
        line
        for line in config.read_text().splitlines()
        if not line.startswith("content_directories")
    ]
    config.write_text("\n".join([f'content_directories = ["{disk}"]', *lines, ""]))
    with deployment:
        names, survivors = list(deployment.nodes), ["a1", "b1"]
        require_condition(
            deployment.save_file("a1", "game/hero", os.urandom(5000))[0] == 201, "the save failed"
        )
        deployment.run_setup("a1", "backup", "create", "backup")
        if not is_control:
            deployment.run_setup("a1", "purge", "game/hero", "--yes")
        deployment.run_setup("a1", "cluster", "status", "--wait", "60")
        deployment.stop_node("c1")
        if "--unmarked" in sys.argv:
            next(disk.glob("has-purges.*")).unlink()
        deployment.run_setup("a1", "site", "mark-lost", "c", "--yes")
        deployment.run_setup("a1", "cluster", "status", "--wait", "60")
        for name in names:
            deployment.stop_node(name)
            deployment.erase_disk(name)
        for name in survivors:
            deployment.start_node(name)
        require_condition(
            deployment.wait_for_convergence(survivors), "the empty nodes did not start"
        )
        # As on another machine, which does not know the purge.
        shutil.rmtree(deployment.root / "config/purges", ignore_errors=True)
        deployment.run_setup("a1", "backup", "restore", "backup")

        epoch = deployment.get_layout("a1")["epoch"]
        deployment.start_node("c1")
        require_condition(
            wait_until(lambda: deployment.get_status("c1")["epoch"] >= epoch), "c1 did not start"
        )
        if deployment.run_cli("a1", "site", "rejoin", "c").returncode == 1:
            return True
        has_converged = deployment.wait_for_convergence(names, 30)
        print(deployment.run_cli("a1", "cluster", "status").stdout)
        result = deployment.run_cli("a1", "verify", environment={"DELTASTORE_RETRY_TIMEOUT_S": "5"})
        print(
            f"has_converged={has_converged}; verify: status={result.returncode} {result.stdout}{result.stderr}"
        )
        is_disk_refused = deployment.get_status("c1")["disks"][1]["state"] != "online"
        return is_disk_refused or (has_converged and result.returncode == 0)


run_reproduction(check_promise)
