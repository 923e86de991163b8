"""A listing at a past time gains a top-level file that was saved after the listing.

Fault: the clock of site b is 10 s slow. The depot of top-level files has a change, but no file with the listed prefix.
--control: no clock is changed. --no-top-level-file: the depot has no change, which ded870f has fixed.
Needs libfaketime.
"""

import sys
import time
from datetime import UTC, datetime

from harness import Cluster, create_clock_wrapper
from support import IS_CONTROL, require_reply, run_reproduction


def find_violations():
    with Cluster() as cluster:
        if "--no-top-level-file" not in sys.argv:
            require_reply(cluster, "PUT", "/v1/files/readme.txt", b"content")
        require_reply(cluster, "PUT", "/v1/files/game/level", b"content")
        if not IS_CONTROL:
            cluster.stop_node("b1")
            cluster.start_node("b1", create_clock_wrapper(-10))
        assert cluster.wait_for_convergence()
        path = f"/v1/list?prefix=game&at={datetime.now(UTC):%Y-%m-%dT%H:%M:%S.%fZ}"
        list_paths = lambda: [file["path"] for file in require_reply(cluster, "GET", path)["files"]]
        time.sleep(0.5)
        expected_paths = list_paths()
        require_reply(cluster, "PUT", "/v1/files/game.txt", b"content", node="b1")
        if (paths := list_paths()) != expected_paths:
            yield f"GET {path} returned {expected_paths}, and later {paths}"


run_reproduction(find_violations)
