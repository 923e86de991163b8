"""A backup that is made while one of two sites is down lacks a lock that was acknowledged, without a warning.

Fault: site b grants a lock, for which both sites have synced their votes. Its link to site a is cut
after the vote of a, so the announcement of the decision is lost, and then b goes down. Ten seconds later
`backup create` runs at a. It copies only the applied entries of the depot log, not the accepted ones.

Promise: a backup holds everything that was acknowledged before the command began, also while one site is
down, and after a restore the locks are those of the backup (docs/operator/backup.md). The check accepts a
warning or a failure of `backup create`.

With --control, the link is cut after the announcement. Needs root, `unshare`, `ip` and `nft`; it runs in a
network namespace of its own.
"""

import os
import re
import subprocess
import sys
import threading
import time
from pathlib import Path

from harness import Cluster
from operator_support import (
    IS_CONTROL,
    create_key_header,
    print_result,
    require,
    run_checked,
    run_json,
    run_main,
    save_version,
)

ROUND_TRIP_S = 0.6
NAMESPACE_VARIABLE = "DELTASTORE_TEST_IN_NAMESPACE"


def get_peer_port(cluster, node):
    return re.search(
        r'peer_listen = ".*:(\d+)"', Path(cluster.nodes[node]["command"][-1]).read_text()
    )[1]


def drop_packets(cluster, sender, receiver):
    """Drops the packets from the node `sender` to `receiver`, on the connections of both."""
    rules = f"th dport {get_peer_port(cluster, receiver)} drop\nth sport {get_peer_port(cluster, sender)} drop"
    table = (
        f"table inet cut {{\nchain input {{\ntype filter hook input priority 0;\n{rules}\n}}\n}}\n"
    )
    subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)


def take_lock(cluster, path, node):
    start_time = time.time()
    status, body = cluster.send_request(
        "POST",
        "/v1/locks",
        {"paths": [path], "workspace": "desk"},
        node=node,
        headers=create_key_header(),
    )
    require(status == 201, f"the lock of path={path} got status={status}: {body}")
    return time.time() - start_time


def check_promise():
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    with (
        Cluster("--wan-rtt-ms", str(int(ROUND_TRIP_S * 1000)), site_count=2) as source,
        Cluster() as target,
    ):
        backup = source.root / "backup"
        save_version(source, "game/level.map", b"level")
        take_lock(source, "game/first.map", "a1")
        # The leader of the depot log needs one round trip for a lock, and the other site two.
        leader = min(source.nodes, key=lambda node: take_lock(source, f"game/{node}.map", node))
        [survivor] = set(source.nodes) - {leader}
        time.sleep(2)
        timer = threading.Timer(
            ROUND_TRIP_S * (3 if IS_CONTROL else 0.7), drop_packets, [source, leader, survivor]
        )
        timer.start()
        take_lock(source, "game/level.map", leader)
        timer.join()
        source.stop_node(leader)
        time.sleep(10)

        result = source.run_cli("backup", "create", backup, site=survivor[0])
        print_result("backup create", result)
        if result.returncode != 0 or "warning" in result.stderr.lower():
            return []
        run_checked(target, "backup", "restore", backup)
        paths = [lock["path"] for lock in run_json(target, "locks", "game")["locks"]]
        if "game/level.map" not in paths:
            return [
                f"the acknowledged lock on game/level.map is not among the restored locks={paths}"
            ]
        return []


if NAMESPACE_VARIABLE not in os.environ:
    os.execvpe(
        "unshare",
        ["unshare", "-n", sys.executable, *sys.argv],
        {**os.environ, NAMESPACE_VARIABLE: "1"},
    )
run_main(check_promise)
