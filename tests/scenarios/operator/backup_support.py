"""Shared set-up of the scripts about damaged and interrupted backups."""

from operator_support import require


def flip_bit(backup_directory, marker):
    """Flips one bit in the only occurrence of `marker` in the catalog's log of `backup_directory`."""
    [log_path] = backup_directory.glob("catalog-*.log")
    log_bytes = bytearray(log_path.read_bytes())
    require(
        log_bytes.count(marker) == 1, f"marker={marker!r} occurs {log_bytes.count(marker)} times"
    )
    log_bytes[log_bytes.index(marker)] ^= 1
    log_path.write_bytes(log_bytes)


def restore_damaged_backup(cluster, backup_directory, statuses=(0, 1)):
    """Restores `backup_directory` into the emptied `cluster`. Prints the output, and returns stdout."""
    cluster.reset_cluster()
    arguments = ("backup", "restore", backup_directory, "--allow-damage")
    result = cluster.run_command(*arguments, statuses=statuses)
    print(result.stdout, result.stderr)
    cluster.wait_until_healthy()
    return result.stdout


def read_tagged_file(cluster, tag_name, name):
    """Returns the content of the file `name` in a clone of `tag_name`, or the error of `clone`."""
    workspace = cluster.root / "tag-clone"
    result = cluster.run_command(
        "clone", "game/main", workspace, "--tag", tag_name, "--include", "art", statuses=None
    )
    return (
        (workspace / name).read_bytes()
        if result.returncode == 0
        else f"exit status {result.returncode}: {result.stderr}"
    )
