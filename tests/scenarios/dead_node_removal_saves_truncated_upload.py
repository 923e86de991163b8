"""A resumable upload gets 201 for truncated content, after the node with its complete bytes was removed as dead.

Fault: a1 has the first 1,000 bytes and pauses, so the client creates the upload again at a2, and sends all 5,000. a2 is killed.
The save, without a hash, gets 503 until the operator runs `node remove a2 --dead`. Its next retry stores a1's 1,000 bytes.
--control: a2 restarts instead, so the save gets 404.
"""

import os
import signal
import time

from harness import Cluster
from support import IS_CONTROL, require_reply, run_reproduction

CONTENT = os.urandom(5000)


def find_violations():
    with Cluster(site_count=2, nodes_per_site=4) as cluster:

        def upload_bytes(node, content):
            assert (
                require_reply(cluster, "PUT", "/v1/uploads/u?path=game/level", node=node)["offset"]
                == 0
            )
            assert require_reply(cluster, "PATCH", "/v1/uploads/u?offset=0", content, node=node)[
                "offset"
            ] == len(content)

        def save_upload():
            status, reply = cluster.send_request(
                "PUT", "/v1/files/game/level?upload=u", headers={"Idempotency-Key": "save"}
            )
            print("save:", status, str(reply)[:200])
            return status, reply

        assert cluster.wait_for_convergence()
        time.sleep(2)
        try:
            upload_bytes("a1", CONTENT[:1000])
            cluster.send_signal("a1", signal.SIGSTOP)
            upload_bytes("a2", CONTENT)
            cluster.send_signal("a1", signal.SIGCONT)
            time.sleep(3)
        finally:
            cluster.send_signal("a1", signal.SIGCONT)
        cluster.stop_node("a2")
        status, reply = save_upload()
        if IS_CONTROL:
            cluster.start_node("a2")
        else:
            result = cluster.run_cli("node", "remove", "a2", "--dead")
            assert result.returncode == 0, result.stderr
        for _ in range(5):
            if status == 503:
                time.sleep(3)
                status, reply = save_upload()
        if status == 201:
            content = require_reply(
                cluster, "GET", f"/v1/files/game/level?version={reply['id']}", node="b1"
            )
            if content != CONTENT:
                yield f"the save got status=201 with size={len(content)}, after the site had confirmed offset={len(CONTENT)}"


run_reproduction(find_violations)
