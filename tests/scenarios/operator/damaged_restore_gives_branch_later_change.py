"""Two damaged log entries give a later branch another tree than it had, and the restore does not say so.

Trigger: changes 2 to 5 each add a file, and `game/release` is branched from change 3. One bit is flipped in
the log entries that number changes 2 and 4; every change record is intact. The control damages only the first.
"""

from backup_support import restore_damaged_backup
from harness import read_tree
from operator_support import IS_CONTROL, Cluster, require, run_script


def damage_log_entry(backup_directory, change_id):
    """A run stores a change before the entry that numbers it, so the last occurrence is in that entry."""
    [log_path] = backup_directory.glob("catalog-*.log")
    log_bytes = bytearray(log_path.read_bytes())
    require(bytes.fromhex(change_id) in log_bytes, f"change={change_id} is not in the log")
    log_bytes[log_bytes.rindex(bytes.fromhex(change_id))] ^= 1
    log_path.write_bytes(log_bytes)


def check_promise():
    with Cluster(site_count=2) as cluster:
        backup_directory, change_ids = cluster.root / "backup", {}
        for number in range(1, 6):
            version = cluster.put_file(f"game/main/{number}.txt", f"change {number}\n".encode())
            change_ids[number] = version["change"]
            cluster.run_command("changes", "game")
        cluster.run_command("branch", "create", "game/main", "game/release", "--change", 3)
        cluster.run_command("clone", "game/release", "before")
        cluster.wait_until_healthy()
        cluster.run_command("backup", "create", backup_directory)
        for number in [2] if IS_CONTROL else [2, 4]:
            damage_log_entry(backup_directory, change_ids[number])
        output = restore_damaged_backup(cluster, backup_directory, statuses=(1,))
        if "game/release" in output:
            return True
        cluster.run_command("clone", "game/release", "after")
        expected, actual = (sorted(read_tree(cluster.root / name)) for name in ("before", "after"))
        print(f"expected: {expected}\nactual: {actual}")
        return actual == expected


run_script(check_promise)
