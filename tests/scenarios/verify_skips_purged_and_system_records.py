"""`deltastore verify` succeeds although a site's record of a purged version is damaged.

A file has a purged version and a later, clean one. One bit of the purged version's record flips at site a.
`verify` at site b exits with 0, and only then is b's disk replaced. The clean version is lost with its parent.
--revocation: the record of a token's revocation is damaged instead, and the token becomes valid again.
--restart: a1 restarts before the damage, so that its caches are empty.

Promise (docs/operator/failures.md): "run `deltastore verify` ...; until that succeeds, erase no disk at
another site". With --control the damaged version is not purged.
"""

import os
import signal
import sys

from harness import wait_until
from known_support import IS_CONTROL, Deployment, require_condition, run_reproduction
from restore_support import save_version

IS_REVOCATION = "--revocation" in sys.argv and not IS_CONTROL


def damage_record(data_directory, marker):
    (log_path,) = (p for p in data_directory.glob("catalog-*.log") if marker in p.read_bytes())
    with open(log_path, "r+b") as log:
        log.seek(log.read().index(marker))
        log.write(bytes([marker[0] ^ 1]))


def find_faults():
    with Deployment({"a": 1, "b": 1}) as cluster:

        def wait_for_cluster():
            cluster.run_setup("a1", "cluster", "status", "--wait", "60")

        leaked = save_version(cluster, "game/config.ini", b"leaked key")
        clean = save_version(cluster, "game/config.ini", b"clean", leaked)
        token = cluster.create_token("ada")
        cluster.run_setup("a1", "token", "revoke", token)
        if not IS_CONTROL:
            cluster.run_setup("a1", "purge", leaked["path"], "--version", leaked["id"], "--yes")
        # The damage is not in the log's last batch.
        for index in range(50):
            save_version(cluster, f"game/file-{index}", os.urandom(1000))
        # The next scrub is due after the default scrub_interval_s of one day.
        require_condition(
            wait_until(lambda: cluster.get_status("a1")["last_scrub_time"]), "no scrub has ended"
        )
        wait_for_cluster()
        if "--restart" in sys.argv:
            cluster.stop_node("a1", signal.SIGTERM)
            cluster.start_node("a1")
            wait_for_cluster()
        # Numbering reads the records, and so would find the damage without `verify`.
        require_condition(
            wait_until(lambda: cluster.get_status("a1")["unnumbered_count"] == 0),
            "changes have no numbers",
        )
        marker = b"revocations/" if IS_REVOCATION else b"game/config.ini"
        damage_record(cluster.get_machine_path("a1") / "data", marker)
        wait_for_cluster()
        require_condition(
            wait_until(lambda: cluster.run_logged("b1", "verify").returncode == 0, interval_s=2),
            "verify did not succeed",
        )
        wait_for_cluster()
        cluster.stop_node("b1")
        cluster.erase_disk("b1")
        cluster.start_node("b1")
        cluster.run_logged("a1", "cluster", "status", "--wait", "15")
        target = f"/v1/files/{clean['path']}?version={clean['id']}"
        for name in cluster.nodes:
            status, reply = cluster.send_request(name, "GET", target)
            if status != 200:
                yield f"node={name} gives status={status} for the clean version: {reply}"
            if cluster.send_request(name, "GET", "/v1/files/game/file-0", token=token)[0] == 200:
                yield f"node={name} accepts the revoked token"


run_reproduction(find_faults)
