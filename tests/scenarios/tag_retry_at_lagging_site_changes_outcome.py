"""A tag request gets 201, and its repetition with the same Idempotency-Key gets 409 at a site that was cut off.

Fault: site c is cut off while the tag is created, and while a file of the tag gets a second head.
Promise: "A repeated request gets its first outcome". --control: no site is cut off.
--deletion: the file is deleted instead, and the repetition gets 400. Needs root, unshare and nft.
"""

import sys
import time

from known_support import IS_CONTROL, Deployment, create_key_header, require_reply, run_reproduction

ATTEMPT_COUNT = 2


def find_faults():
    with Deployment({"a": 1, "b": 1, "c": 1}) as deployment:
        for index in range(ATTEMPT_COUNT):
            path, headers = f"game{index}/level", create_key_header()
            request = {"prefix": f"game{index}/"}
            create_tag = lambda name, send=deployment.send_request: send(
                name, "PUT", f"/v1/tags/release{index}", request, headers=headers
            )
            version = require_reply(deployment.save_file("a1", path, b"first"), 201)
            deployment.require_convergence()
            if not IS_CONTROL:
                deployment.cut_links(["c1"], ["a1", "b1"])
                # These requests make a1 and b1 close their connections to c1.
                for name in ("a1", "b1"):
                    require_reply(
                        deployment.repeat_request(
                            name, "PUT", f"/v1/files/other/{name}", b"content"
                        ),
                        201,
                    )
                time.sleep(4)
            require_reply(create_tag("a1", deployment.repeat_request), 201)
            if "--deletion" in sys.argv:
                target = f"/v1/files/{path}?parent={version['id']}"
                require_reply(deployment.send_request("a1", "DELETE", target), 201)
            else:
                require_reply(deployment.save_file("a1", path, b"second head"), 201)
            deployment.restore_links()
            while (reply := create_tag("c1"))[0] in (503, 504):
                time.sleep(0.01)
            print(f"attempt_index={index} status={reply[0]}")
            if reply[0] != 201:
                yield f"the request got status=201, and its repetition status={reply[0]}: {reply[1]}"
                return


run_reproduction(find_faults)
