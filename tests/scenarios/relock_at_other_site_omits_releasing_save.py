"""With five sites, a grant lacks the save that released the lock, if that holder has locked the file again in between.

Fault: sites a and b are cut off from c, d and e. ann's save at a releases her lock. She locks the file again at c, and
releases it without a save. bob's grant then lacks her save.
Promise: N13. --control: ann does not lock again, and bob gets 503. Needs root, unshare and nft.
"""

import time

from harness import wait_until
from known_support import IS_CONTROL, Deployment, require_condition, require_reply, run_reproduction

PATH = "game/hero.psd"


def find_faults():
    with Deployment(dict.fromkeys("abcde", 1)) as deployment:
        send_request = deployment.send_request
        ann, bob = map(deployment.create_token, ("ann", "bob"))

        def request_lock(token, key):
            request, headers = {"paths": [PATH], "workspace": "w"}, {"Idempotency-Key": key}
            send = lambda: send_request("c1", "POST", "/v1/locks", request, token, headers)
            wait_until(lambda: send()[0] < 500, 10)
            return send()

        grant = require_reply(request_lock(ann, "first"), 201)["grant"]
        time.sleep(1)
        deployment.cut_links(["a1", "b1"], ["c1", "d1", "e1"])
        target = f"/v1/files/{PATH}?release={grant}"
        require_reply(deployment.repeat_request("a1", "PUT", target, b"edit", ann), 201)
        if not IS_CONTROL and (reply := request_lock(ann, "second"))[0] == 201:
            release = {"locks": [{"path": PATH, "grant": reply[1]["grant"]}]}
            require_reply(send_request("c1", "POST", "/v1/locks/release", release, ann), 200)
        status, reply = request_lock(bob, "third")
        print(f"bob: status={status} reply={reply}")
        require_condition(status in (201, 503, 504), f"status={status}")
        if status == 201 and reply["number"] == 0:
            yield "bob's grant has number=0, which lacks the save that released ann's lock"


run_reproduction(find_faults)
