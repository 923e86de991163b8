"""A lock that an acknowledged save has released is still listed, and refuses saves, behind 1,024 unnumbered changes.

Fault: four sites are split into two pairs, so saves continue without numbers.
Promise: "Released locks no longer count" (CHANGELOG), N15. --control: the backlog has 100 changes. Needs root, unshare and nft.
"""

from known_support import IS_CONTROL, Deployment, require_reply, run_reproduction

PATH = "game/hero.psd"


def find_faults():
    with Deployment(dict.fromkeys("abcd", 1)) as deployment:
        send_request, ann = deployment.repeat_request, deployment.create_token("ann")
        request = {"paths": [PATH], "workspace": "w"}
        grant = require_reply(send_request("a1", "POST", "/v1/locks", request, ann), 201)["grant"]
        deployment.cut_links(["a1", "b1"], ["c1", "d1"])
        for index in range(100 if IS_CONTROL else 1030):
            require_reply(send_request("a1", "PUT", f"/v1/files/game/file{index}", b"content"), 201)
        require_reply(
            send_request("a1", "PUT", f"/v1/files/{PATH}?release={grant}", b"edit", ann), 201
        )
        reply = deployment.send_request("a1", "GET", "/v1/locks?prefix=game/")
        locks = require_reply(reply, 200)["locks"]
        status, _ = send_request("a1", "PUT", f"/v1/files/{PATH}", b"another user's edit")
        if locks or status != 201:
            yield f"after the releasing save: lock_count={len(locks)}, and another save gets status={status}"


run_reproduction(find_faults)
