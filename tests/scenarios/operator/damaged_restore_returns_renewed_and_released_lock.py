"""K5: after a damaged restore, a user holds a lock that she had released.

Ada locks a file, kim locks another, and ada locks hers again and releases it by the new grant. One bit of the log entry
with kim's grant is flipped. With `--control`, ada does not lock it again.
"""

from operator_support import IS_CONTROL, Cluster, require, run_script

PATH = "game/level.blend"


def check_promise():
    with Cluster(site_count=2) as cluster:
        list_locks = lambda: [
            (lock["path"], lock["user"])
            for lock in cluster.send_request("GET", "/v1/locks?prefix=game/")[1]["locks"]
        ]
        for path in (PATH, "game/other.blend"):
            cluster.put_file(path, b"1")
        token = cluster.create_token("ada", write=["game/"])

        def acquire_lock(path, workspace, token=None):
            body = {"paths": [path], "workspace": workspace}
            status, reply = cluster.send_request("POST", "/v1/locks", body, token=token)
            require(status == 201, reply)
            return reply["grant"]

        grant = acquire_lock(PATH, "workspace-of-ada", token)
        acquire_lock("game/other.blend", "workspace-of-kim")
        if not IS_CONTROL:
            grant = acquire_lock(PATH, "workspace-of-ada", token)
        body = {"locks": [{"path": PATH, "grant": grant}]}
        print(cluster.send_request("POST", "/v1/locks/release", body, token=token))
        require((PATH, "ada") not in list_locks(), "ada still has the lock")
        backup_path = cluster.root / "backup"
        cluster.wait_until_healthy()
        cluster.run_command("backup", "create", backup_path)
        [log_path] = backup_path.glob("catalog-*.log")
        log_bytes = bytearray(log_path.read_bytes())
        log_bytes[log_bytes.index(b"workspace-of-kim")] ^= 1
        log_path.write_bytes(log_bytes)
        cluster.reset_cluster()
        result = cluster.run_command(
            "backup", "restore", backup_path, "--allow-damage", statuses=(0, 1)
        )
        require("Restored" in result.stdout, result.stderr)
        cluster.wait_until_healthy()
        print(result.stdout, result.stderr, list_locks())
        return (PATH, "ada") not in list_locks()


run_script(check_promise)
