"""After `--allow-damage`, an intact tag names the versions of a request that was refused.

Trigger: two sites create one tag name at once for different trees, so one gets 409. One bit of the backup is
flipped in the record of an unrelated, earlier token; with `--owner`, in that of the tag. The control flips no bit.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from backup_support import flip_bit
from operator_support import IS_CONTROL, Cluster, require, run_script

PATH, USER = "game/main/hero.txt", "user of the damaged record"


def check_promise():
    with Cluster("--wan-rtt-ms", "200", site_count=2) as cluster:
        backup_directory, owner_numbers = cluster.root / "backup", {}
        first_id = cluster.put_file(PATH, b"change 1")["id"]
        cluster.put_file(PATH, b"change 2", "--parent", first_id)
        cluster.create_token(USER)
        for site in "ab":
            cluster.run_command("changes", "game", site=site)
        cluster.wait_until_healthy()

        def create_tag(name, number, delay_s):
            time.sleep(delay_s)
            body = {
                "prefix": "game/main/",
                "number": number,
                "message": f"Request {number} for {name}",
            }
            return cluster.send_request(
                "PUT", f"/v1/tags/{name}", body, node=["a1", "b1"][number - 1]
            )[0]

        # The request at the log's leader gets the name, also if it is the later one. Either site may lead.
        for name, delays_s in [("game/1.0", [0, 0.04]), ("game/2.0", [0.04, 0])]:
            with ThreadPoolExecutor() as pool:
                statuses = list(pool.map(create_tag, [name] * 2, [1, 2], delays_s))
            require(sorted(statuses) == [201, 409], f"statuses={statuses}")
            owner_numbers[name] = statuses.index(201) + 1
        cluster.wait_until_healthy()
        cluster.run_command("backup", "create", backup_directory)
        if not IS_CONTROL:
            marker = (
                f"Request {owner_numbers['game/1.0']} for game/1.0"
                if "--owner" in sys.argv
                else USER
            )
            flip_bit(backup_directory, marker.encode())
        cluster.reset_cluster()
        print(
            cluster.run_command(
                "backup", "restore", backup_directory, "--allow-damage", statuses=(0, 1)
            ).stdout
        )
        cluster.wait_until_healthy()
        holds = True
        for index, (name, number) in enumerate(owner_numbers.items()):
            clone = cluster.run_command(
                "clone", "game/main", f"clone{index}", "--tag", name, statuses=None
            )
            actual = (
                (cluster.root / f"clone{index}/hero.txt").read_text()
                if clone.returncode == 0
                else None
            )
            print(
                f"tag={name}: expected 'change {number}' or a failure; actual: {actual!r} {clone.stderr.strip()}"
            )
            holds &= actual == f"change {number}" or (actual is None and not IS_CONTROL)
        return holds


run_script(check_promise)
