"""One damaged record of an unrelated file reverts every later lock and release of its depot.

The lock returns to the user who had released it, and its holder at the backup loses it, although those log
entries are intact. Neither the output nor backup.md mentions locks. The control flips no bit.
"""

from backup_support import flip_bit, restore_damaged_backup
from operator_support import IS_CONTROL, Cluster, run_script

MARKER = "Message of the damaged record"


def check_promise():
    with Cluster(site_count=2) as cluster:
        backup_directory = cluster.root / "backup"
        tokens = {user: cluster.create_token(user, write=["game"]) for user in ("ann", "bob")}
        cluster.put_file("game/main/hero.bin", b"hero")
        for user, token in tokens.items():
            cluster.run_command("clone", "game/main", user, token=token, machine=user)

        def run_as_user(user, command):
            workspace = cluster.root / user
            cluster.run_command(
                command, "hero.bin", cwd=workspace, token=tokens[user], machine=user
            )

        run_as_user("ann", "lock")
        cluster.put_file("game/docs/note.txt", b"unrelated\n", "-m", MARKER)
        cluster.run_command("changes", "game")
        run_as_user("ann", "unlock")
        run_as_user("bob", "lock")
        cluster.wait_until_healthy()
        cluster.run_command("backup", "create", backup_directory)
        if not IS_CONTROL:
            flip_bit(backup_directory, MARKER.encode())
        restore_damaged_backup(cluster, backup_directory)
        locks = cluster.send_request("GET", "/v1/locks?prefix=game/")[1]["locks"]
        holders = [lock["user"] for lock in locks]
        print(f"expected: ['bob']\nactual: {holders}")
        return holders == ["bob"]


run_script(check_promise)
