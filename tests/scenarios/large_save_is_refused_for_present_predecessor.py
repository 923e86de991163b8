"""A large change is refused for a predecessor that every node has, if its parents take over 8 s to look up.

All nodes are up. The catalog replica a2 has restarted, and for 10 s each of its reads takes 8 ms, as on a
rotating disk with a cold cache. The change names the previous one, as `save` does. The control names none.
"""

import os
import subprocess
import threading

from known_support import IS_CONTROL, Deployment, create_key_header, require_reply, run_reproduction

ENTRY_COUNT, CONTENT_BYTES, SLOW_DURATION_S = 20_000, 24 << 20, 10


def list_depots_by_replica(cluster, names, depot_count=8):
    """Returns the depots of each of `names`, the nodes of a site with one replica of each partition."""
    depots = {name: [] for name in names}
    for depot in (f"depot{index}" for index in range(depot_count)):
        cluster.require_convergence()
        sizes = {name: cluster.get_status(name)["metadata_bytes"] for name in names}
        for index in range(4):
            query = f"?message={os.urandom(4000).hex()}"
            require_reply(cluster.save_file(names[0], f"{depot}/probe{index}", b"", query), 201)
        growth = {name: cluster.get_status(name)["metadata_bytes"] - sizes[name] for name in names}
        depots[max(names, key=growth.get)].append(depot)
    return depots


SLOW_READ_SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <unistd.h>
ssize_t pread64(int descriptor, void *buffer, size_t length, off64_t offset) {
    if (!access(getenv("SLOW_FLAG"), F_OK)) usleep(8000);
    return ((__typeof__(pread64) *)dlsym(RTLD_NEXT, "pread64"))(descriptor, buffer, length, offset);
}
"""


def restart_with_slow_reads(cluster, name):
    """Restarts `name` and waits for it. From then on, each of its reads takes 8 ms, as on a rotating disk."""
    library_path, flag_path = cluster.root / "slow_reads.so", cluster.root / f"{name}.slow"
    command = ["gcc", "-shared", "-fPIC", "-x", "c", "-", "-o", library_path]
    subprocess.run(command, input=SLOW_READ_SOURCE, text=True, check=True)
    cluster.stop_node(name)
    os.environ.update(LD_PRELOAD=str(library_path), SLOW_FLAG=str(flag_path))
    cluster.start_node(name)
    del os.environ["LD_PRELOAD"]
    cluster.require_convergence()
    flag_path.touch()


def find_faults():
    with Deployment({"a": 2, "b": 1, "c": 1}) as cluster:
        depot = list_depots_by_replica(cluster, ["a1", "a2"])["a2"][0]

        def create_source(content):
            path = f"{depot}/{os.urandom(4).hex()}"
            version = require_reply(cluster.save_file("a1", path, content), 201)
            return {"copy": {"path": path, "id": version["id"]}}

        old_source, new_source = create_source(b"old"), create_source(os.urandom(CONTENT_BYTES))
        paths = [f"{depot}/{os.urandom(8).hex()}" for _ in range(ENTRY_COUNT)]
        body = {"entries": [{"path": path, "parents": [], "source": old_source} for path in paths]}
        first = require_reply(cluster.repeat_request("b1", "POST", "/v1/changes", body), 201)
        cluster.require_convergence()
        restart_with_slow_reads(cluster, "a2")
        entries = [
            {"path": version["path"], "parents": [version["id"]], "source": "deletion"}
            for version in first["versions"]
        ]
        entries[0]["source"] = new_source
        body = {"entries": entries, "predecessors": [] if IS_CONTROL else [first["change"]]}
        threading.Timer(SLOW_DURATION_S, (cluster.root / "a2.slow").unlink).start()
        status, reply = cluster.send_request(
            "a1", "POST", "/v1/changes", body, None, create_key_header(), 120
        )
        if status != 201:
            yield f"the save got status={status}: {reply}"


run_reproduction(find_faults)
