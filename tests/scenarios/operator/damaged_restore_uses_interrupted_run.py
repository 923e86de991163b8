"""With any damaged record, a restore also takes the records of an interrupted run, without their contents.

Trigger: the last `backup create` failed on a full volume, and one bit is flipped in the record of a file of another
depot. Every file that was saved between the two runs gets a head without a content, which hides its intact version,
and `clone` fails for it. The control flips no bit. Needs root, for tmpfs.
"""

from backup_support import flip_bit
from harness import read_tree
from operator_support import IS_CONTROL, Cluster, run_script

MARKER = b"Message of the damaged record"


def check_promise():
    with Cluster(site_count=2) as cluster:
        volume = cluster.root / "volume"
        backup_directory = volume / "backup"
        cluster.mount_tmpfs(volume, "100m")
        first_id = cluster.put_file("game/hero.txt", b"complete run")["id"]
        cluster.put_file("docs/note.txt", b"unrelated", "-m", MARKER.decode())
        cluster.run_command("backup", "create", backup_directory)
        cluster.put_file("game/hero.txt", b"interrupted run", "--parent", first_id)
        (volume / "other-data").write_bytes(bytes(76 << 20))
        cluster.run_command("backup", "create", backup_directory, statuses=(1,))
        (volume / "other-data").unlink()
        if not IS_CONTROL:
            flip_bit(backup_directory, MARKER)
        cluster.reset_cluster()
        print(
            cluster.run_command(
                "backup", "restore", backup_directory, "--allow-damage", statuses=(0, 1)
            ).stdout
        )
        clone = cluster.run_command("clone", "game", "clone", statuses=None)
        expected, actual = {"hero.txt": b"complete run"}, read_tree(cluster.root / "clone")
        print(
            f"expected: {expected}\nactual: {actual}; `clone` exited with {clone.returncode}: {clone.stderr}"
        )
        return actual == expected


run_script(check_promise)
