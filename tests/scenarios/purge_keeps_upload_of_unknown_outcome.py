"""After a purge has ended, a node still has the content in the resumable upload of the purged version's save.

Fault: sites b and c are paused during the save, so it gets 504 and becomes a version later.
Promise: P1, and P7: `cluster status` names the nodes that still have the bytes.
--control: no site is paused, so the save gets 201, and the purge ends the upload. Needs root, unshare and nft.
"""

import os
import signal
import time

from harness import wait_until
from known_support import IS_CONTROL, Deployment, require_condition, require_reply, run_reproduction
from upload_support import create_save_headers

PATH, CONTENT = "game/config.ini", os.urandom(5000)


def save_upload(deployment, path):
    target, headers = f"/v1/files/{path}?upload=u1", create_save_headers(CONTENT)
    return deployment.send_request("a1", "PUT", target, headers=headers)


def find_faults():
    with Deployment({"a": 1, "b": 1, "c": 1}) as deployment:
        send_request = deployment.send_request
        require_reply(deployment.save_file("a1", "game/other", b"opens the connections"), 201)
        require_reply(send_request("a1", "PUT", f"/v1/uploads/u1?path={PATH}"), 200)
        require_reply(send_request("a1", "PATCH", "/v1/uploads/u1?offset=0", CONTENT), 200)
        processes = [] if IS_CONTROL else [deployment.processes[name] for name in ("b1", "c1")]

        def is_save_begun():
            """A node that has already noticed the pause refuses the save with 503."""
            for process in processes:
                process.send_signal(signal.SIGSTOP)
                os.waitpid(process.pid, os.WUNTRACED)
            status, _ = save_upload(deployment, PATH)
            for process in processes:
                process.send_signal(signal.SIGCONT)
            require_condition(status in (503, 201 if IS_CONTROL else 504), f"status={status}")
            return status != 503

        require_condition(wait_until(is_save_begun, 60, 3), "every save got 503")
        is_stored = wait_until(lambda: send_request("a1", "GET", f"/v1/files/{PATH}")[0] == 200, 20)
        require_condition(is_stored, "the save did not become a version")
        time.sleep(2)
        deployment.run_setup("a1", "purge", PATH, "--yes")
        deployment.run_setup("a1", "cluster", "status", "--wait", 60)
        time.sleep(3)
        status, _ = save_upload(deployment, "game/copy")
        if status == 201 and send_request("a1", "GET", "/v1/files/game/copy")[1] == CONTENT:
            yield "every node has reported the erasure, but a save with upload=u1 returns the purged bytes"


run_reproduction(find_faults)
