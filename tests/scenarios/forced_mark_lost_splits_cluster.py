"""`site add` accepts a site that forced `mark-lost` after it was marked lost, which gives two clusters.

Each half then grants the same exclusive lock, gives out the same change number, and never gets the other's
acknowledged save. Only the CLI is used. The manual forbids `--force` at a lost site, but such a site cannot
know that it is one, and the manual says that `site add` then refuses it.
1. Of two sites that cannot reach each other, each forces the other's loss and adds a site. Each operator
   has a copy of the directory of `cluster init`.
2. One directory. Of three sites, c was marked lost earlier. a and b cannot reach each other, and each forces
   the other's loss. a lets c rejoin, and b adds a site.
--copy: in case 1, `mark-lost` uses the copy too, so that nothing can refuse it.
--heal: like --copy, but only the answers after the links return count, and the manual's remedy follows.
--minority: like --heal, but one half has no majority when the links return.
--control: case 1 has one directory, and in case 2 site b runs no command.
Needs root, unshare and nft.
"""

import shutil
import sys

from harness import wait_until
from known_support import IS_CONTROL, Deployment, require_condition, require_reply, run_reproduction

IS_MINORITY = "--minority" in sys.argv
IS_HEALED = "--heal" in sys.argv or IS_MINORITY


def add_site(cluster, name, site, directory, cut_names):
    """Adds `site` through the node `name`, and returns whether the command accepted it."""
    cluster.directory = directory
    cluster.append_to_topology(f"{site}1", site)
    if cluster.run_logged(name, "site", "add", site, "--dir", directory).returncode != 0:
        return False
    cluster.cut_links([f"{site}1"], cut_names)
    cluster.install_node(f"{site}1")
    cluster.start_node(f"{site}1")
    return True


def force_loss(cluster, name, site, *options):
    return (
        cluster.run_logged(name, "site", "mark-lost", site, "--force", "--yes", *options).returncode
        == 0
    )


def check_halves(cluster, label):
    """Saves and locks at a1 and b1, restores the links, and compares the two."""
    grants, saved_paths = {}, []
    for name in ("a1", "b1"):
        path, body = f"game/from-{name}.txt", {"paths": ["game/hero.psd"], "workspace": name}
        if wait_until(lambda: cluster.save_file(name, path, b"work")[0] == 201, 20, 0.5):
            saved_paths.append(path)
            grants[name] = cluster.send_request(name, "POST", "/v1/locks", body)[0]
    print(f"acknowledged saves: {saved_paths}; statuses of the lock requests: {grants}")
    if list(grants.values()) == [201, 201]:
        yield f"{label}: a1 and b1 have both granted the exclusive lock of game/hero.psd"
    if len(saved_paths) < 2:
        return
    changes = [
        cluster.run_cli(name, "changes", "game", "--after", 1, "-n", 1).stdout.strip()
        for name in ("a1", "b1")
    ]
    if changes[0] != changes[1]:
        yield f"{label}: one number names two changes: {changes}"
    cluster.restore_links()
    list_missing = lambda: [
        (name, path)
        for name in ("a1", "b1")
        for path in saved_paths
        if cluster.send_request(name, "GET", f"/v1/files/{path}")[0] != 200
    ]
    if not wait_until(lambda: not list_missing(), 25, 1):
        yield f"{label}: 25 s after the links returned, these nodes lack these acknowledged files: {list_missing()}"
    for name in ("a1", "b1"):
        cluster.run_logged(name, "cluster", "status")


def check_healed_halves(cluster, directory):
    """`directory` is that of the half with a1, which the operator keeps."""
    for name in ("a1", "b1"):
        require_condition(
            wait_until(lambda: cluster.save_file(name, f"game/from-{name}", b"work")[0] == 201),
            f"node={name} accepts no save",
        )
    cluster.require_convergence()
    version = require_reply(cluster.save_file("b1", "game/second", b"second half"), 201)
    if IS_MINORITY:
        cluster.stop_node("d1")
    cluster.restore_links()

    def read_statuses(*names):
        return {cluster.send_request(name, "GET", "/v1/files/game/hero.psd")[0] for name in names}

    running_names = ["a1", "b1", "c1"] + ["d1"] * (not IS_MINORITY)
    if not wait_until(lambda: read_statuses(*running_names) == {503}):
        yield "a half still answers after the links returned"
        return
    for name, other in [("a1", "b"), ("b1", "a")]:
        if f"site mark-lost {other}` here" not in cluster.run_cli(name, "cluster", "status").stdout:
            yield f"the status at node={name} does not name the remedy"
    if "second cluster" not in cluster.run_logged("a1", "site", "rejoin", "b").stderr:
        yield "a site of the second cluster may rejoin"
    cluster.run_setup("a1", "site", "mark-lost", "b")
    if IS_MINORITY:
        # The chosen half reads the layout of b1 about once a second.
        if wait_until(lambda: not cluster.get_layout("a1")["split"]["is_resolved"], 4):
            yield "the chosen half has stopped again"
        cluster.start_node("d1")
        if not wait_until(lambda: cluster.get_layout("b1").get("split")):
            yield "the split is not recorded after the majority returned"
    for name in ("b1", "d1"):
        cluster.stop_node(name)
        cluster.start_node(name)
    require_condition(
        wait_until(lambda: cluster.get_status("b1").get("pending_replication") == 0),
        "b1 did not catch up",
    )
    cluster.run_setup("b1", "backup", "create", "second")
    arguments = ("second", "game/second", "--version", version["id"], "-o", "output")
    cluster.run_setup("b1", "backup", "get", *arguments)
    if not wait_until(lambda: read_statuses("a1", "c1") == {200}) or read_statuses("b1") != {503}:
        yield "not exactly the chosen half answers"
    for name in ("b1", "d1"):
        cluster.stop_node(name)
    cluster.directory = directory
    shutil.rmtree(cluster.get_machine_path("b1"))
    cluster.install_node("b1")
    cluster.start_node("b1")
    cluster.run_setup("a1", "site", "rejoin", "b")
    cluster.run_setup("a1", "cluster", "status", "--wait", "90")
    if cluster.get_last_number("b1", "game") != cluster.get_last_number("a1", "game"):
        yield "the rejoined site has another last number"


def save_first_file(cluster):
    require_reply(cluster.save_file("a1", "game/hero.psd", b"hero"), 201)
    cluster.get_last_number("a1", "game")
    cluster.require_convergence()


def check_copied_directory():
    with Deployment({"a": 1, "b": 1}) as cluster:
        save_first_file(cluster)
        original = cluster.directory
        copy = original if IS_CONTROL else shutil.copytree(original, cluster.root / "copy")
        cluster.cut_links(["a1"], ["b1"])
        require_condition(
            force_loss(cluster, "a1", "b") and add_site(cluster, "a1", "c", original, ["b1"]),
            "site a did not recover",
        )
        options = ["--dir", copy] if IS_HEALED or "--copy" in sys.argv else []
        if force_loss(cluster, "b1", "a", *options) and add_site(
            cluster, "b1", "d", copy, ["a1", "c1"]
        ):
            if IS_HEALED:
                yield from check_healed_halves(cluster, original)
            else:
                yield from check_halves(cluster, "copied directory")
        else:
            require_condition(not IS_HEALED, "the cluster did not split")


def check_rejoined_site():
    with Deployment({"a": 1, "b": 1, "c": 1}) as cluster:
        save_first_file(cluster)
        cluster.stop_node("c1")
        cluster.run_setup("a1", "site", "mark-lost", "c", "--yes")
        require_condition(
            wait_until(
                lambda: all(cluster.get_site_states(name)["c"] == "lost" for name in ("a1", "b1"))
            ),
            "c is not lost",
        )
        cluster.require_convergence()
        cluster.cut_links(["a1", "c1"], ["b1"])
        require_condition(force_loss(cluster, "a1", "b"), "site a did not recover")
        cluster.start_node("c1")
        cluster.run_setup("a1", "site", "rejoin", "c")
        if not IS_CONTROL and force_loss(cluster, "b1", "a"):
            add_site(cluster, "b1", "d", cluster.directory, ["a1", "c1"])
        yield from check_halves(cluster, "one directory")


def find_faults():
    yield from check_copied_directory()
    if not IS_HEALED:
        yield from check_rejoined_site()


run_reproduction(find_faults)
