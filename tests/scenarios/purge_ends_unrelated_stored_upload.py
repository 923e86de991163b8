"""After a purge of another file, the retry of a save with `upload=ID` gets 404, although the save is stored.

Trigger, without any fault: a resumable upload is saved, and its reply counts as lost. An admin purges a file of another depot.
The client repeats the save 2 s later with the same Idempotency-Key.
Promise: an upload ends a minute after it was stored, and the same request with the same key is the same version.
--control: no purge.
Needs: nothing.
"""

import time

from harness import Cluster
from history_support import require_status, run_reproduction
from upload_support import create_save_headers


def has_violation(is_control):
    with Cluster() as cluster:
        cluster.wait_for_convergence()
        secret = require_status(
            cluster.send_request("PUT", "/v1/files/documents/secret.txt", b"a secret"), 201
        )
        require_status(cluster.send_request("PUT", "/v1/uploads/scene?path=game/scene.bin"), 200)
        require_status(cluster.send_request("PATCH", "/v1/uploads/scene?offset=0", b"a scene"), 200)
        save = (
            "PUT",
            "/v1/files/game/scene.bin?upload=scene",
            b"",
            "a1",
            None,
            create_save_headers(b"a scene"),
        )
        saved = require_status(cluster.send_request(*save), 201)
        if not is_control:
            require_status(
                cluster.send_request(
                    "POST", "/v1/purges", {"path": secret["path"], "versions": [secret["id"]]}
                ),
                201,
            )
        time.sleep(2)
        status, body = cluster.send_request(*save)
        print(f"first attempt: 201; retry: {status}", body.get("message"))
        return (status, body.get("id")) != (201, saved["id"])


run_reproduction(has_violation)
