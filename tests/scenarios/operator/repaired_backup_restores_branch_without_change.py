"""After `backup create --repair`, one later damaged record makes a branch lose intact changes, silently.

Trigger: the record of an edit in `game/release` was once damaged and repaired, and `backup verify` passes.
Then one bit is flipped in the record of an unrelated, earlier file. The control omits the first damage.
"""

from backup_support import flip_bit, restore_damaged_backup
from harness import read_tree, write_file
from operator_support import IS_CONTROL, Cluster, run_script

UNRELATED_MARKER = "Message of the unrelated record"
REPAIRED_MARKER = "Message of the repaired record"


def check_promise():
    with Cluster(site_count=2) as cluster:
        backup_directory = cluster.root / "backup"

        def save_file(branch, name, content, message):
            workspace = cluster.root / branch
            if not workspace.exists():
                cluster.run_command("clone", f"game/{branch}", workspace)
            write_file(workspace / name, content)
            cluster.run_command("save", "-m", message, cwd=workspace)
            cluster.run_command("changes", "game")

        save_file("main", "first.txt", "main\n", "first")
        cluster.put_file("game/docs/note.txt", b"unrelated\n", "-m", UNRELATED_MARKER)
        cluster.run_command("branch", "create", "game/main", "game/release")
        save_file("release", "first.txt", "release\n", REPAIRED_MARKER)
        cluster.run_command("branch", "create", "game/release", "game/hotfix")
        save_file("hotfix", "added.txt", "hotfix\n", "added")
        cluster.wait_until_healthy()
        cluster.run_command("backup", "create", backup_directory)
        if not IS_CONTROL:
            flip_bit(backup_directory, REPAIRED_MARKER.encode())
        cluster.run_command("backup", "create", backup_directory, "--repair")
        cluster.run_command("backup", "verify", backup_directory)
        flip_bit(backup_directory, UNRELATED_MARKER.encode())
        restore_damaged_backup(cluster, backup_directory, statuses=(1,))
        holds = True
        for branch in ("release", "hotfix"):
            cluster.run_command("clone", f"game/{branch}", f"new-{branch}", statuses=None)
            expected, actual = (
                read_tree(cluster.root / name) for name in (branch, f"new-{branch}")
            )
            print(f"branch={branch} expected: {expected} actual: {actual}")
            holds &= actual == expected
        return holds


run_script(check_promise)
