"""A site that missed a revocation and a purge while it was lost ignores both after `site rejoin`.

It also serves the content to the token while it is cut off, although it knows that it is lost.
--unaware: it is cut off before it is marked lost, and learns of that only with its return.
--control: no link is cut.
Needs root, unshare and nft.
"""

import sys

from harness import wait_until
from known_support import IS_CONTROL, Deployment, require_condition, require_reply, run_reproduction

IS_UNAWARE = "--unaware" in sys.argv


def find_faults():
    cluster = Deployment({"a": 1, "b": 1, "c": 1})
    with open(cluster.get_machine_path("c1") / "node.toml", "a") as config:
        config.write("[limits]\nrevocation_interval_ms = 600000\n")
    with cluster:
        version = require_reply(cluster.save_file("a1", "game/key", b"secret"), 201)
        token = cluster.create_token("ada")
        cluster.require_convergence()

        def read_statuses():
            target = f"/v1/files/game/key?version={version['id']}"
            return [cluster.send_request("c1", "GET", target, token=t)[0] for t in (token, None)]

        def run_until_confirmed(*arguments):
            is_confirmed = wait_until(lambda: cluster.run_logged("a1", *arguments).returncode == 0)
            require_condition(is_confirmed, f"command={arguments[0]} is not confirmed")

        require_condition(wait_until(lambda: read_statuses() == [200, 200]), "c1 does not serve")
        cut_names = [] if IS_CONTROL else ["c1"]
        if IS_UNAWARE:
            cluster.cut_links(["a1", "b1"], cut_names)
        run_until_confirmed("site", "mark-lost", "c")
        informed_names = ["a1"] if IS_UNAWARE else ["a1", "c1"]
        require_condition(
            wait_until(
                lambda: all(cluster.get_site_states(n).get("c") == "lost" for n in informed_names)
            ),
            "c is not lost",
        )
        cluster.cut_links(["a1", "b1"], cut_names)
        run_until_confirmed("token", "revoke", token)
        run_until_confirmed("purge", "game/key", "--yes")
        if not IS_UNAWARE and 200 in (statuses := read_statuses()):
            yield f"c1 knows that it is lost, and gives statuses={statuses}"
        # The restart discards the announcements that a1 has queued for c1.
        cluster.stop_node("a1")
        cluster.start_node("a1")
        cluster.require_convergence(["a1", "b1"])
        run_until_confirmed("site", "rejoin", "c")
        epoch = cluster.get_layout("a1")["epoch"]
        cluster.restore_links()
        require_condition(
            wait_until(lambda: cluster.get_layout("c1")["epoch"] >= epoch), "c does not rejoin"
        )
        if 200 in (statuses := read_statuses()):
            yield f"c1 has rejoined, and gives statuses={statuses}"
        elif not wait_until(lambda: read_statuses() == [401, 410]):
            yield "c1 does not answer after it has rejoined"


run_reproduction(find_faults)
