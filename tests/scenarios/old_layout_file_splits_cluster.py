"""A machine that is installed again with an old `layout.json` forms a second cluster with a lost site.

Fault: of sites a and b, a is cut off and marked lost, and c and d are added. b's machine is then replaced, and
installed from the operator's directory without `cluster refresh`. It starts while it reaches a, but not c or d.
It becomes ready in the first epoch, gives 404 for a version that it acknowledged, and grants a lock that
another user holds.
The manual excludes this fault, and asks for `cluster refresh`.
--copy: the machine gets a copy of its first `layout.json`, which no command has refreshed.
--heal: like --copy, but only the answers after the links return count, and the manual's remedy follows.
--control: the operator runs `cluster refresh` first.
Needs root, unshare and nft.
"""

import shutil
import sys

from harness import wait_until
from known_support import IS_CONTROL, Deployment, require_condition, require_reply, run_reproduction

IS_HEALED = "--heal" in sys.argv


def check_healed_cluster(cluster):
    def list_locks(name):
        return cluster.send_request(name, "GET", "/v1/locks?prefix=game/")

    expected_locks = require_reply(list_locks("c1"), 200)["locks"]
    cluster.restore_links()
    require_condition(
        wait_until(lambda: all(cluster.get_layout(name)["epoch"] > 1 for name in ("a1", "b1"))),
        "the halves did not meet",
    )
    if not wait_until(lambda: cluster.get_status("b1").get("diverged_from")):
        yield "b1 does not report that it has diverged"
    if (reply := list_locks("b1"))[0] != 503:
        yield f"b1 answers from its diverged log: {reply}"
    if not cluster.wait_for_convergence(["c1", "d1"]):
        yield "the current half gave way to the outdated one"
        return
    cluster.stop_node("b1")
    cluster.erase_disk("b1")
    cluster.start_node("b1")
    cluster.run_setup("c1", "cluster", "status", "--wait", "90")
    for name in ("b1", "c1", "d1"):
        if require_reply(list_locks(name), 200)["locks"] != expected_locks:
            yield f"node={name} has other locks after the remedy"


def find_faults():
    with Deployment({"a": 1, "b": 1}) as cluster:
        ann_token, bob_token = cluster.create_token("ann"), cluster.create_token("bob")
        require_reply(cluster.save_file("a1", "game/hero.psd", b"hero"), 201)
        cluster.require_convergence()
        layout_file = cluster.directory / "b1/layout.json"
        first_layout = layout_file.read_bytes()
        cluster.cut_links(["a1"], ["b1"])
        cluster.run_setup("b1", "site", "mark-lost", "a", "--force", "--yes")
        for site in "cd":
            cluster.append_to_topology(f"{site}1", site)
            cluster.cut_links(["a1"], [f"{site}1"])
            cluster.run_setup("b1", "site", "add", site)
            cluster.install_node(f"{site}1")
            cluster.start_node(f"{site}1")
            require_condition(
                wait_until(lambda: cluster.get_site_states("b1")[site] == "active"),
                f"site={site} did not join",
            )
        version = require_reply(cluster.save_file("b1", "game/later.txt", b"later"), 201)
        lock_file = lambda name, token: cluster.send_request(
            name, "POST", "/v1/locks", {"paths": ["game/hero.psd"], "workspace": "w"}, token
        )
        require_reply(lock_file("c1", ann_token), 201)
        cluster.require_convergence(["b1", "c1", "d1"])

        cluster.stop_node("b1")
        shutil.rmtree(cluster.get_machine_path("b1"))
        if IS_CONTROL:
            cluster.run_setup("c1", "cluster", "refresh", "--dir", "cluster")
        if IS_HEALED or "--copy" in sys.argv:
            layout_file.write_bytes(first_layout)
        cluster.install_node("b1")
        cluster.cut_pairs.clear()
        cluster.cut_links(["a1", "b1"], ["c1", "d1"])
        cluster.start_node("b1")
        cluster.wait_for_convergence(["b1"], 90 if IS_HEALED else 15)
        print(
            f"b1 is {cluster.get_status('b1').get('state')} with the sites {cluster.get_site_states('b1')}"
        )
        status, reply = cluster.send_request(
            "b1", "GET", f"/v1/files/game/later.txt?version={version['id']}"
        )
        lock_status = lock_file("b1", bob_token)[0]
        print(f"the read gives {status} {reply}, and bob's lock request gives {lock_status}")
        if IS_HEALED:
            require_condition(
                wait_until(lambda: lock_file("b1", bob_token)[0] == 201),
                "the cluster did not split",
            )
            yield from check_healed_cluster(cluster)
            return
        if status == 404:
            yield "b1 says that no site has a version that it acknowledged"
        if lock_status == 201:
            yield "b1 grants bob the exclusive lock that ann holds"


run_reproduction(find_faults)
