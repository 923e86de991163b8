"""With two damaged records, `backup restore --allow-damage` starts an intact branch from an older tree, and drops
an intact save in it (R2, K5; backup.md: "a branch inherits what remains of its source").

Trigger: one bit is flipped in the records of each of two unrelated branches, one before and one after
`game/release`. No change of `game/main` or `game/release` is damaged. `--control` flips only the first bit.
The restore must either keep the branch's tree, or drop the branch and name it.
"""

from backup_support import flip_bit, restore_damaged_backup
from harness import read_tree, write_file
from operator_support import IS_CONTROL, Cluster, run_script

MARKERS = (b"First unrelated branch", b"Second unrelated branch")


def check_promise():
    with Cluster(site_count=2) as cluster:
        backup_directory, main, release = (
            cluster.root / name for name in ("backup", "main", "release")
        )

        def save_files(workspace, files):
            for name, content in files.items():
                write_file(workspace / name, content)
            cluster.run_command("save", "-m", "Save", cwd=workspace)
            cluster.run_command("changes", "game")

        cluster.run_command("clone", "game/main", main)
        save_files(main, {"level.txt": "draft\n", "script.txt": "draft\n"})
        cluster.run_command(
            "branch", "create", "game/main", "game/test-1", "-m", MARKERS[0].decode()
        )
        save_files(main, {"level.txt": "final\n", "script.txt": "final\n"})
        cluster.run_command("branch", "create", "game/main", "game/release")
        cluster.run_command("clone", "game/release", release)
        save_files(release, {"script.txt": "fix in the release\n"})
        cluster.run_command(
            "branch", "create", "game/main", "game/test-2", "-m", MARKERS[1].decode()
        )
        cluster.wait_until_healthy()
        cluster.run_command("backup", "create", backup_directory)
        for marker in MARKERS[: 1 if IS_CONTROL else 2]:
            flip_bit(backup_directory, marker)
        output = restore_damaged_backup(cluster, backup_directory)
        clone = cluster.run_command("clone", "game/release", "new-release", statuses=None)
        expected, actual = read_tree(release), read_tree(cluster.root / "new-release")
        print(f"expected: {expected}\nactual: {actual} (`clone` exited with {clone.returncode})")
        is_dropped = 'Dropped branch="game/release"' in output and not actual
        return actual == expected or (is_dropped and not IS_CONTROL)


run_script(check_promise)
