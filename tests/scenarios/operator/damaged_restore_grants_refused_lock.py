"""K5: after a damaged restore, a user holds a lock whose request the cluster had refused.

One bit of the log entry with ada's grant is flipped. With `--control`, the backup stays intact.
"""

from backup_support import restore_damaged_backup
from operator_support import IS_CONTROL, Cluster, require, run_script

PATH = "game/level.blend"


def check_promise():
    with Cluster(site_count=2) as cluster:
        cluster.put_file(PATH, b"1")
        for user, expected_status in (("ada", 201), ("kim", 409)):
            token = cluster.create_token(user, write=["game/"])
            body = {"paths": [PATH], "workspace": f"workspace-of-{user}"}
            status, reply = cluster.send_request("POST", "/v1/locks", body, token=token)
            require(status == expected_status, reply)
        backup_path = cluster.root / "backup"
        cluster.wait_until_healthy()
        cluster.run_command("backup", "create", backup_path)
        [log_path] = backup_path.glob("catalog-*.log")
        log_bytes = bytearray(log_path.read_bytes())
        log_bytes[log_bytes.index(b"workspace-of-ada")] ^= not IS_CONTROL
        log_path.write_bytes(log_bytes)
        require("Restored" in restore_damaged_backup(cluster, backup_path), "the restore failed")
        locks = cluster.send_request("GET", "/v1/locks?prefix=game/")[1]["locks"]
        print([(lock["path"], lock["user"]) for lock in locks])
        return all(lock["user"] != "kim" for lock in locks)


run_script(check_promise)
