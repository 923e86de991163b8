"""One damaged record of an unrelated file makes a later branch across depots unmergeable for good.

The control flips no bit.
"""

from backup_support import flip_bit, restore_damaged_backup
from harness import read_tree
from operator_support import IS_CONTROL, Cluster, run_script

MARKER = "Message of the damaged record"


def check_promise():
    with Cluster(site_count=2) as cluster:
        backup_directory = cluster.root / "backup"
        cluster.put_file("game/main/first.txt", b"first\n")
        cluster.put_file("game/docs/note.txt", b"unrelated\n", "-m", MARKER)
        cluster.run_command("branch", "create", "game/main", "port/main")
        cluster.put_file("game/main/second.txt", b"second\n")
        cluster.wait_until_healthy()
        cluster.run_command("backup", "create", backup_directory)
        if not IS_CONTROL:
            flip_bit(backup_directory, MARKER.encode())
        restore_damaged_backup(cluster, backup_directory)
        cluster.run_command("clone", "port/main", "port")
        merge = cluster.run_command("merge", "game/main", cwd=cluster.root / "port", statuses=None)
        print(f"`merge` exited with {merge.returncode}: {merge.stdout}{merge.stderr}")
        return "second.txt" in read_tree(cluster.root / "port")


run_script(check_promise)
