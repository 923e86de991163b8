"""After `backup restore --allow-damage`, `merge` exits 0 without two intact changes of its source, and the
merge in the other direction reverts them in that source (R4).

Trigger: one bit of the backup is flipped in the record of the unrelated file `game/docs/note.txt`, which precedes
a recorded merge. `--late-damage` saves that file after `branch create`. `--control` flips no bit.
"""

import sys

from backup_support import flip_bit, restore_damaged_backup
from harness import read_tree, write_file
from operator_support import IS_CONTROL, Cluster, run_script

MARKER = b"Message of the damaged record"
IS_LATE_DAMAGE = "--late-damage" in sys.argv


def check_promise():
    with Cluster(site_count=2) as cluster:
        backup_directory, main, release = (
            cluster.root / name for name in ("backup", "main", "release")
        )

        def save_workspace(workspace):
            cluster.run_command("save", "-m", "Save", cwd=workspace)
            cluster.run_command("changes", "game")

        def save_unrelated_file():
            cluster.put_file("game/docs/note.txt", b"unrelated\n", "-m", MARKER.decode())

        cluster.run_command("clone", "game/main", main)
        write_file(main / "settings.txt", "cheats=off\n")
        save_workspace(main)
        if not IS_LATE_DAMAGE:
            save_unrelated_file()
        cluster.run_command("branch", "create", "game/main", "game/release")
        if IS_LATE_DAMAGE:
            save_unrelated_file()
        cluster.run_command("clone", "game/release", release)
        write_file(main / "settings.txt", "cheats=on\n")
        write_file(main / "placeholder.txt", "placeholder\n")
        save_workspace(main)
        cluster.run_command("merge", "game/main", cwd=release)
        save_workspace(release)
        write_file(main / "settings.txt", "cheats=off\n")
        cluster.run_command("rm", "placeholder.txt", cwd=main)
        save_workspace(main)
        expected = read_tree(main)

        cluster.wait_until_healthy()
        cluster.run_command("backup", "create", backup_directory)
        if not IS_CONTROL:
            flip_bit(backup_directory, MARKER)
        restore_damaged_backup(cluster, backup_directory)

        trees = []
        for source, destination in (("main", "release"), ("release", "main")):
            workspace = cluster.root / f"new-{destination}"
            cluster.run_command("clone", f"game/{destination}", workspace)
            result = cluster.run_command("merge", f"game/{source}", cwd=workspace, statuses=None)
            print(
                f"merge game/{source} exited with {result.returncode}: {result.stdout}{result.stderr}"
            )
            if result.returncode != 0:
                break  # A refusal gives no wrong tree.
            cluster.run_command("save", "-m", "Merge", cwd=workspace, statuses=None)
            trees.append(read_tree(workspace))
            print(f"{destination}: expected: {expected}; actual: {trees[-1]}")
        return all(tree == expected for tree in trees)


run_script(check_promise)
