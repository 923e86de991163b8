"""A site that is cut off serves a content that the other two sites have purged.

--token: it serves the content to a token that they have revoked.
--control: no link is cut.
Needs root, unshare and nft.
"""

import sys

from harness import wait_until
from known_support import IS_CONTROL, Deployment, require_condition, require_reply, run_reproduction


def find_faults():
    with Deployment({"a": 1, "b": 1, "c": 1}) as cluster:
        version = require_reply(cluster.save_file("a1", "game/key", b"secret"), 201)
        token = cluster.create_token("ada")

        def read_version(name):
            target = f"/v1/files/game/key?version={version['id']}"
            return cluster.send_request(name, "GET", target, token=token)

        require_condition(wait_until(lambda: read_version("c1")[0] == 200), "c1 lacks the version")
        cluster.require_convergence()
        if not IS_CONTROL:
            cluster.cut_links(["a1", "b1"], ["c1"])
        if "--token" in sys.argv:
            request, expected_status = ("DELETE", "/v1/user-tokens/ada"), 401
        else:
            purge = {"path": "game/key", "versions": [version["id"]]}
            request, expected_status = ("POST", "/v1/purges", purge), 410

        def send_until_effective():
            cluster.send_request("a1", *request)
            return read_version("a1")[0] == expected_status

        require_condition(wait_until(send_until_effective), f"request={request} has no effect")
        if wait_until(lambda: read_version("c1") == (200, b"secret"), 10):
            yield f"c1 serves the content, while a1 gives status={expected_status}"


run_reproduction(find_faults)
