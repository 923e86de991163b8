"""Requests that leave a cluster of release 0.3.0 stuck, and its recovery by the upgrade."""

import json
import os
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest
from conftest import RELEASE_VERSION, Program, create_topology, run_scenario, send_request

pytestmark = pytest.mark.skipif(RELEASE_VERSION != "0.3.0", reason="one release is enough")

ATTEMPT_COUNT_MAX = 30


def request_json(program, method, target, body=None, key="key", predecessors=()):
    """Repeat the request after 503 and 504, as a client does, and return its successful reply."""
    headers = {"Idempotency-Key": key, "Deltastore-Predecessors": ",".join(predecessors)}
    for _ in range(ATTEMPT_COUNT_MAX):
        status, reply = send_request(program, method, target, body and json.dumps(body), **headers)
        if status not in (503, 504):
            break
    assert status in (200, 201), reply
    return json.loads(reply)


def create_long_paths(directory, path_count):
    """At 960 bytes, a release also has room for the path of a shared lock."""
    directories = ("d" * 99 + "/") * 10
    return [f"{directory}/{index:05}/{directories}"[:959] + "x" for index in range(path_count)]


def check_recovery(release, current, change_counts):
    """Upgrade the cluster, and check that each depot numbers all its changes and grants a lock."""
    release.kill_nodes()
    current.start_nodes()
    for depot, change_count in change_counts.items():
        position = request_json(current, "GET", f"/v1/position?prefix={depot}/")
        assert position["number"] == change_count
        request_json(current, "POST", "/v1/locks", {"paths": [f"{depot}/new"], "workspace": "w"})


def save_dense_graph(program, root_predecessors):
    """Save a root and 40 pairs of changes that follow it. Return the id of the last change."""

    def save_version(key, parent, predecessors):
        target = "/v1/files/game/a" + (f"?parent={parent['id']}" if parent else "")
        return request_json(program, "PUT", target, "content", key, predecessors)

    root, change_ids = save_version("root", None, root_predecessors), []
    for index in range(40):
        parent = save_version(f"parent{index}", root, [])
        change_ids.append(save_version(f"child{index}", parent, change_ids)["change"])
    return change_ids[-1]


def test_cycles_of_predecessors_are_numbered_after_the_upgrade(release, current, tmp_path_factory):
    # Ids do not depend on the cluster, so another one tells the id that closes the cycles.
    other = Program(release.binary, tmp_path_factory.mktemp("other"))
    (other.directory / "topology.toml").write_text(create_topology(other.directory))
    other.run_command("cluster", "init", "topology.toml")
    try:
        other.start_nodes()
        last_change_id = save_dense_graph(other, [])
    finally:
        other.kill_nodes()
    # Without site c, the root waits for its predecessor.
    release.processes[2].kill()
    release.processes[2].wait()
    assert save_dense_graph(release, [last_change_id]) == last_change_id
    check_recovery(release, current, {"game": 81})


def test_backlog_of_releases_is_numbered_after_the_upgrade(release, current):
    """The releases of the waiting changes have 70 MB, which 0.3.0 puts into one round."""
    version = request_json(release, "PUT", "/v1/files/game/source", "content")
    source = {"copy": {"path": version["path"], "id": version["id"]}}
    paths = create_long_paths("game", 256)
    lock = request_json(release, "POST", "/v1/locks", {"paths": paths, "workspace": "w"})
    entries = [{"path": path, "source": source, "release": lock["grant"]} for path in paths]
    release.processes[2].kill()
    release.processes[2].wait()
    change_id = "5a" * 16
    for index in range(140):
        options = {"key": str(index), "predecessors": [change_id]}
        reply = request_json(release, "POST", "/v1/changes", {"entries": entries}, **options)
        change_id = reply["change"]
    check_recovery(release, current, {"game": 141})
    assert request_json(current, "GET", "/v1/locks?prefix=game/0")["locks"] == []


def test_backlog_of_undecided_locks_is_decided_after_the_upgrade(release, current):
    """Site a alone accepts up to 77 MB of entries, which 0.3.0 puts into one reply."""
    # Each has a partition of its own, which site a leads.
    depots = [f"depot{index}" for index in (1, 4, 6, 9, 13, 14, 19, 25)]
    bodies = []
    for depot in depots:
        request_json(release, "PUT", f"/v1/files/{depot}/a", "content")
        request_json(release, "POST", "/v1/locks", {"paths": [f"{depot}/a"], "workspace": "w"})
        bodies.append(json.dumps({"paths": create_long_paths(depot, 10_000), "workspace": "w"}))
    for process in release.processes[1:]:
        process.send_signal(signal.SIGSTOP)
        os.waitpid(process.pid, os.WUNTRACED)
    with ThreadPoolExecutor(len(bodies)) as pool:
        replies = pool.map(lambda body: send_request(release, "POST", "/v1/locks", body), bodies)
        assert {status for status, _ in replies} <= {503, 504}
    check_recovery(release, current, dict.fromkeys(depots, 1))
    for depot in depots:
        assert request_json(current, "GET", f"/v1/locks?prefix={depot}/a")["locks"]


def test_site_without_a_free_byte_is_relieved_after_the_upgrade():
    def apply_remedy(options):
        run_scenario("full_site_is_relieved", "--upgrade", *options)

    with ThreadPoolExecutor() as pool:
        list(pool.map(apply_remedy, [[], ["--add-node"], ["--add-disk"]]))
