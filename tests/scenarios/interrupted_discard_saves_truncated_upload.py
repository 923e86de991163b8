"""A resumable upload gets 201 for truncated content, after an interrupted discard of its duplicates.

Fault: only pauses of nodes. a1 has the first 1,000 bytes and pauses, so the client creates the upload again at a2, as the manual
permits, and sends all 5,000. Its save at a1, without a hash, finds both uploads and deletes the longer one first. a2 pauses before it
answers that deletion, so the save gets 503 and keeps the shorter upload. The client's retry stores those 1,000 bytes.
--control: a2 does not pause, so the save gets 404.
"""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster
from support import IS_CONTROL, require_reply, run_reproduction

CONTENT = os.urandom(5000)


def find_violations():
    with Cluster(site_count=2, nodes_per_site=3) as cluster, ThreadPoolExecutor(1) as executor:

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
            # The pause of a3 only delays the end of the search, so that a2 can pause between the search and the deletion.
            cluster.send_signal("a3", signal.SIGSTOP)
            first_attempt = executor.submit(save_upload)
            time.sleep(0.5)
            if not IS_CONTROL:
                cluster.send_signal("a2", signal.SIGSTOP)
            time.sleep(0.1)
            cluster.send_signal("a3", signal.SIGCONT)
            status, reply = first_attempt.result()
        finally:
            for name in ("a1", "a2", "a3"):
                cluster.send_signal(name, signal.SIGCONT)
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
