"""Steps of the scripts that save resumable uploads."""

import os
import signal
import time

from blake3 import blake3
from support import require_reply

CONTENT = os.urandom(5000)


def create_save_headers(content):
    return {"Idempotency-Key": os.urandom(8).hex(), "Deltastore-Hash": blake3(content).hexdigest()}


SAVE_HEADERS = create_save_headers(CONTENT)


def upload_bytes(cluster, node, content):
    reply = require_reply(cluster, "PUT", "/v1/uploads/u?path=game/level", node=node)
    assert reply["offset"] == 0
    reply = require_reply(cluster, "PATCH", "/v1/uploads/u?offset=0", content, node=node)
    assert reply["offset"] == len(content)


def create_duplicate_uploads(cluster):
    """Leaves the first 1,000 bytes of `CONTENT` at a1, and all of it at a2."""
    assert cluster.wait_for_convergence()
    time.sleep(2)
    upload_bytes(cluster, "a1", CONTENT[:1000])
    cluster.send_signal("a1", signal.SIGSTOP)
    try:
        upload_bytes(cluster, "a2", CONTENT)
    finally:
        cluster.send_signal("a1", signal.SIGCONT)
    time.sleep(3)


def save_upload(cluster):
    status, reply = cluster.send_request(
        "PUT", "/v1/files/game/level?upload=u", headers=SAVE_HEADERS
    )
    print("save:", status, str(reply)[:200])
    return status, reply


def find_truncation(cluster, status, reply):
    """Repeats a save that got `status` 503, and yields a violation if it stores other bytes."""
    for _ in range(5):
        if status == 503:
            time.sleep(3)
            status, reply = save_upload(cluster)
    if status == 201:
        target = f"/v1/files/game/level?version={reply['id']}"
        content = require_reply(cluster, "GET", target, node="b1")
        if content != CONTENT:
            yield f"the save got status=201 with size={len(content)}, after the site had confirmed offset={len(CONTENT)}"
