"""K4: a restore that is continued with --allow-damage after its backup got damaged skips intact saves.

The first run is interrupted after its first page of changes. Then one bit of the backup is flipped, in a
change that the cluster has already. With `--control`, the first run is left out.
"""

from harness import write_file
from interruption_support import run_interrupted_restore
from operator_support import IS_CONTROL, Cluster, require, run_script

# The first page of the restore, which has 4,096 versions, ends among `LATER_PATHS`.
FILE_COUNT = 4075
LATER_PATHS = [f"game/later/{index}" for index in range(30)]
# Only the request with the first page is larger.
PAGE_BYTES_MIN = 20_000


def check_promise():
    with Cluster(site_count=2) as cluster:
        run, backup_path, directory = (
            cluster.run_command,
            cluster.root / "backup",
            cluster.root / "w",
        )
        cluster.put_file("game/first", b"1")
        run("clone", "game", directory)
        for message, file_count in (("DAMAGED", 10), ("Intact", FILE_COUNT)):
            for index in range(file_count):
                write_file(directory / message / str(index), b"")
            run("save", "-m", f"The change {message}", cwd=directory)
        for path in LATER_PATHS:
            cluster.put_file(path, path.encode())
        cluster.wait_until_healthy()
        run("backup", "create", backup_path)
        [log_path] = backup_path.glob("catalog-*.log")
        cluster.reset_cluster()
        if not IS_CONTROL:
            result = run_interrupted_restore(cluster, 1, backup_path, body_bytes_min=PAGE_BYTES_MIN)
            require("interrupted" in result.stderr, result.stderr)
        log_bytes = bytearray(log_path.read_bytes())
        log_bytes[log_bytes.index(b"The change DAMAGED")] ^= 1
        log_path.write_bytes(log_bytes)
        result = run("backup", "restore", backup_path, "--allow-damage", statuses=None)
        print(result.stdout, result.stderr[-300:])
        require("Restored" in result.stdout, "the restore did not finish")
        cluster.wait_until_healthy()
        statuses = {
            path: cluster.send_request("GET", f"/v1/files/{path}")[0] for path in LATER_PATHS
        }
        print("missing:", [path for path, status in statuses.items() if status != 200])
        return set(statuses.values()) == {200}


run_script(check_promise)
