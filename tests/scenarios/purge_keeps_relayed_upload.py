"""A node keeps a whole purged file on disk while `cluster status` says "erased on every node".

An upload is at a1, and its save goes to a2, which is killed while it fetches the bytes. The retry at a1
succeeds. a1 has published the upload for a2 without a storage key, so the purge does not remove it.

Promise (docs/operator/purge.md): "`cluster status` names the nodes that still have the bytes."
With --control a2 is killed after the save.
"""

import os
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import wait_until
from known_support import IS_CONTROL, Deployment, require_condition, require_reply, run_reproduction
from restore_support import save_version
from upload_support import create_save_headers

ATTEMPT_COUNT_MAX = 5
CONTENT = os.urandom(100 << 20)


def has_temporary_copy(process):
    for path in Path(f"/proc/{process.pid}/fd").iterdir():
        try:
            if "(deleted)" in os.readlink(path) and path.read_bytes() == CONTENT:
                return True
        except OSError:
            pass
    return False


def interrupt_save(cluster):
    """Kills a2 during or after its save of an upload at a1, and returns whether that had no reply."""
    send_request = cluster.send_request
    send_request("a1", "PUT", f"/v1/uploads/u?path=game/secret&size={len(CONTENT)}")
    require_reply(send_request("a1", "PATCH", "/v1/uploads/u?offset=0", CONTENT), 200)
    with ThreadPoolExecutor(1) as pool:
        target, headers = "/v1/files/game/secret?upload=u", create_save_headers(CONTENT)
        save = pool.submit(send_request, "a2", "PUT", target, headers=headers)
        if IS_CONTROL:
            save.result()
        else:
            is_sealed = wait_until(
                lambda: send_request("a1", "GET", "/v1/uploads/u")[1]["is_sealed"], 5, 0.001
            )
            require_condition(is_sealed, send_request("a1", "GET", "/v1/uploads/u"))
        cluster.stop_node("a2")
    cluster.start_node("a2")
    cluster.require_convergence()
    send_request("a1", "DELETE", "/v1/uploads/u")
    return save.result()[0] == 0


def find_faults():
    with Deployment({"a": 3, "b": 1}) as cluster:
        require_condition(
            any(interrupt_save(cluster) or IS_CONTROL for _ in range(ATTEMPT_COUNT_MAX)),
            "each save ended before a2 was killed",
        )
        save_version(cluster, "game/secret", CONTENT)
        cluster.run_setup("a1", "purge", "game/secret", "--yes")
        result = cluster.run_setup("a1", "cluster", "status", "--wait", "60")
        require_condition("erased on every node" in result.stdout, result.stdout)
        if not wait_until(lambda: not has_temporary_copy(cluster.processes["a1"]), 40, 2):
            yield "node=a1 has the purged content 40 s after the status reported its erasure"


run_reproduction(find_faults)
