"""The manual's remedies relieve the nodes of a site that saves have filled, and nothing is lost.

Saves at site b fill the three nodes of site a, until neither a content nor a record fits. The
operator adds three large nodes and removes the full ones.
--add-node: the full nodes stay.
--add-disk: each full node gets a content disk instead.
--upgrade: release 0.3.0 takes the last byte, and all nodes are upgraded before the remedy.
DELTASTORE_RELEASE_BIN names that release, so tests/upgrade runs this option.
Promise (failures.md): "A full disk: grow the volume, or add a disk or a node".
"""

import hashlib
import os
import subprocess
import sys
import time

import known_support
from harness import wait_until, write_file
from known_support import Deployment, require_condition, require_reply, run_reproduction

IS_UPGRADE = "--upgrade" in sys.argv
RECOVERY_TIMEOUT_S = 90
ATTEMPT_COUNT_MAX = 5
DEPOT_COUNT = 5
OLD_NAMES = ["a1", "a2", "a3"]
NEW_NAMES = ["a4", "a5", "a6"]
# Records leave 16 MiB. The free space is read again after every 256 KiB.
FULL_FREE_BYTES = 0 if IS_UPGRADE else (16 << 20) + (256 << 10)


def get_free_bytes(cluster, name):
    statistics = os.statvfs(cluster.get_machine_path(name) / "data")
    return statistics.f_bavail * statistics.f_frsize


def retry_save(cluster, target, content):
    """Repeats a save at site b after a transient error, as a client does."""
    headers = known_support.create_key_header()
    for _ in range(ATTEMPT_COUNT_MAX):
        reply = cluster.send_request("b1", "PUT", target, content, headers=headers)
        if reply[0] not in (503, 504):
            break
        print(f"a save at site b is repeated after status={reply[0]}: {reply[1]}")
        time.sleep(1)
    require_reply(reply, 201)


def fill_site(cluster):
    """Returns the SHA-256 of each saved content, by path."""
    digests = {}

    def save_files(file_count, size, message_length=0):
        for _ in range(file_count):
            path, content = f"depot{len(digests) % DEPOT_COUNT}/{len(digests)}", os.urandom(size)
            retry_save(cluster, f"/v1/files/{path}?message={'m' * message_length}", content)
            digests[path] = hashlib.sha256(content).digest()

    def save_records():
        is_full = all(get_free_bytes(cluster, name) <= FULL_FREE_BYTES for name in OLD_NAMES)
        save_files(50, 8, 16_000)
        return is_full

    save_files(400, 1_000_000)
    save_files(300, 20_000)
    save_files(300, 1_000)
    require_condition(wait_until(save_records, 120, 0), "site a is not full")
    return digests


def add_disks(cluster):
    for name in OLD_NAMES:
        directory = cluster.get_machine_path(name)
        write_file(directory / "disk/deltastore.label", b"")
        config = directory / "node.toml"
        lines = config.read_text().splitlines()
        lines = [line for line in lines if not line.startswith("content_directories")]
        config.write_text("\n".join([f'content_directories = ["{directory}/disk"]', *lines]))
        cluster.stop_node(name)
        cluster.start_node(name)


def add_nodes(cluster):
    for name in NEW_NAMES:
        cluster.append_to_topology(name, "a", "capacity = 400" * ("--add-node" in sys.argv))
        cluster.run_setup("b1", "node", "add", name)
        cluster.install_node(name)
        cluster.start_node(name)


def apply_remedy(cluster):
    """Returns the expected nodes of site a."""
    if "--add-disk" in sys.argv:
        add_disks(cluster)
        return OLD_NAMES
    add_nodes(cluster)
    if "--add-node" in sys.argv:
        return OLD_NAMES + NEW_NAMES
    for name in OLD_NAMES:
        cluster.run_setup("b1", "node", "remove", name)
    return NEW_NAMES


def find_faults():
    new_binary = known_support.BINARY
    if IS_UPGRADE:
        known_support.BINARY = os.environ["DELTASTORE_RELEASE_BIN"]
    cluster = Deployment({"a": 3, "b": 1, "c": 1})
    for name in OLD_NAMES:
        path = cluster.get_machine_path(name) / "data"
        path.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=100m", "tmpfs", path], check=True)
        cluster.mounts.append(path)
    with cluster:
        digests = fill_site(cluster)
        if IS_UPGRADE:
            for name in cluster.nodes:
                cluster.stop_node(name)
            known_support.BINARY = new_binary
            for name in cluster.nodes:
                cluster.start_node(name)
            wait_until(lambda: cluster.get_status("b1")["state"] == "ready")
        names = apply_remedy(cluster)

        def has_recovered():
            members = [node["name"] for node in cluster.get_layout("b1")["sites"][0]["nodes"]]
            return members == names and cluster.wait_for_convergence(names, 1)

        if not wait_until(has_recovered, RECOVERY_TIMEOUT_S):
            yield "site a has not recovered:\n" + cluster.run_cli("b1", "cluster", "status").stdout
            return
        for index in range(DEPOT_COUNT):
            status, reply = cluster.save_file(names[0], f"depot{index}/later", b"small")
            if status != 201:
                yield f"a save at site a got status={status}: {reply}"
        # Site a must have each version itself.
        for name in ("b1", "c1"):
            cluster.stop_node(name)
        for path, digest in digests.items():
            status, content = cluster.send_request(names[0], "GET", f"/v1/files/{path}")
            if status != 200 or hashlib.sha256(content).digest() != digest:
                yield f"the read of path={path} got status={status}, or other bytes"
                return


run_reproduction(find_faults)
