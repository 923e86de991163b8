"""A failed `backup create` makes the restore omit a tag of the previous, complete run, with status 0.

Trigger: site c is cut off while a tag is created and backed up. A build machine there requests the same name
for another tree, and gets 409 when the link returns. The next `backup create` copies that request's record, and
fails on a full backup volume before it has copied its manifest. The control omits that failed run.
Needs root, a network namespace and `nft`.
"""

import subprocess
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor

from backup_support import read_tagged_file
from operator_support import IS_CONTROL, Cluster, require, run_script

PATH, GROUP_ID = "game/main/art/hero.txt", 4321


def check_promise():
    with Cluster(site_count=3) as cluster:
        volume = cluster.root / "volume"
        backup_directory = volume / "backup"
        cluster.mount_tmpfs(volume, "100m")
        cluster.stop_node("c1")
        cluster.start_node("c1", wrapper=["setpriv", "--regid", str(GROUP_ID), "--clear-groups"])
        cluster.wait_until_healthy()
        first_id = cluster.put_file(PATH, b"change 1")["id"]
        cluster.put_file(PATH, b"change 2", "--parent", first_id)
        for site in "abc":
            cluster.run_command("changes", "game", site=site)
        cluster.wait_until_healthy()
        topology = tomllib.loads((cluster.root / "cluster/topology.toml").read_text())
        ports = {node["name"]: node["peer_port"] for node in topology["node"]}

        def create_tag(name, number, node):
            body = {"prefix": "game/main/", "number": number, "includes": ["game/main/art/"]}
            return cluster.send_request("PUT", f"/v1/tags/{name}", body, node=node)[0]

        def repeat_request(name):
            while (status := create_tag(name, 2, "c1")) >= 500:
                time.sleep(0.002)
            return status

        # A request is stored only if it precedes the arrival of its name's owner, so several names are used.
        names = [f"game/1.{index}" for index in range(8)]
        rules = (
            f"table inet partition {{ chain output {{ type filter hook output priority 0; "
            f"tcp dport {ports['c1']} reject with tcp reset; "
            f"meta skgid {GROUP_ID} tcp dport {{ {ports['a1']}, {ports['b1']} }} reject with tcp reset; "
            f"tcp sport {ports['c1']} tcp flags & rst == 0 drop; }}; }}"
        )
        subprocess.run(["nft", rules], check=True)
        time.sleep(5)
        require(all(create_tag(name, 1, "a1") == 201 for name in names), "a tag was not created")
        with ThreadPoolExecutor(len(names)) as pool:
            try:
                cluster.run_command("backup", "create", backup_directory)
                futures = [pool.submit(repeat_request, name) for name in names]
                time.sleep(1)
            finally:
                subprocess.run(["nft", "delete table inet partition"], check=True)
            require(
                all(future.result() == 409 for future in futures),
                "a second request was not refused",
            )
        cluster.wait_until_healthy()
        if not IS_CONTROL:
            (volume / "other-data").write_bytes(bytes(76 << 20))
            failed_run = cluster.run_command("backup", "create", backup_directory, statuses=(1,))
            print(failed_run.stderr)
            (volume / "other-data").unlink()
        print(cluster.run_command("backup", "verify", backup_directory).stdout)
        cluster.reset_cluster()
        print(cluster.run_command("backup", "restore", backup_directory).stdout)
        actual = [tag["name"] for tag in cluster.run_json("tag", "list")["tags"]]
        print(f"expected: tags={names}\nactual: tags={actual}")
        return (
            actual == names and read_tagged_file(cluster, names[0], "art/hero.txt") == b"change 1"
        )


run_script(check_promise)
