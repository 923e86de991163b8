"""One damaged record of an unrelated file removes every later branch, and the intact saves in it.

Trigger: one bit of the backup is flipped in the record of `game/docs/note.txt`, which was saved before
`branch create game/main game/release`. The control flips no bit.
"""

from backup_support import flip_bit, restore_damaged_backup
from harness import read_tree, write_file
from operator_support import IS_CONTROL, Cluster, run_script

MARKER = b"Message of the damaged record"


def check_promise():
    with Cluster(site_count=2) as cluster:
        backup_directory, main, release = (
            cluster.root / name for name in ("backup", "main", "release")
        )

        def save_file(workspace, name, content):
            write_file(workspace / name, content)
            cluster.run_command("save", "-m", name, cwd=workspace)
            cluster.run_command("changes", "game")

        cluster.run_command("clone", "game/main", main)
        save_file(main, "inherited.txt", "inherited\n")
        save_file(main, "edited.txt", "main\n")
        cluster.put_file("game/docs/note.txt", b"unrelated\n", "-m", MARKER.decode())
        cluster.run_command("branch", "create", "game/main", "game/release")
        cluster.run_command("clone", "game/release", release)
        save_file(release, "edited.txt", "work in the branch\n")
        save_file(release, "added.txt", "added in the branch\n")
        version_id = cluster.run_json("heads", "game/release/edited.txt")["heads"][0]["id"]
        cluster.wait_until_healthy()
        cluster.run_command("backup", "create", backup_directory)
        if not IS_CONTROL:
            flip_bit(backup_directory, MARKER)
        restore_damaged_backup(cluster, backup_directory)

        clone = cluster.run_command("clone", "game/release", "new-release", statuses=None)
        expected, actual = read_tree(release), read_tree(cluster.root / "new-release")
        status, _ = cluster.send_request(
            "GET", f"/v1/files/game/release/edited.txt?version={version_id}"
        )
        extraction = cluster.run_command(
            "backup",
            "get",
            backup_directory,
            "game/release/edited.txt",
            "--version",
            version_id,
            "-o",
            "extracted",
            statuses=None,
        )
        print(f"expected: {expected}\nactual: {actual} (`clone` exited with {clone.returncode})")
        print(
            f"the intact save in the branch: status={status}; `backup get`: {extraction.returncode} {extraction.stderr}"
        )
        return actual == expected and status == 200


run_script(check_promise)
