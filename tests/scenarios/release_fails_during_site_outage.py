"""A lock cannot be released while one of three sites is down.

Ada holds a lock. Site c is down. Another user forces a save of that file, with a predecessor that only c may
have. Ada's release now waits for the number of that head, so `unlock` exits with 4 and releases nothing.

Promise (docs/operator/guarantees.md): releasing locks needs a quorum at a majority of sites, and at this
site. With --control that save is of another file of the depot.
"""

import time

from known_support import (
    IS_CONTROL,
    Deployment,
    create_key_header,
    require_condition,
    require_reply,
    run_reproduction,
)


def find_faults():
    # With the check, site c must fail between the save's search and that of the leader, which may be any node.
    with Deployment(dict.fromkeys("abc", 1), "checks_predecessors = false") as cluster:
        token = cluster.create_token("ada")
        files = {"notes.txt": "1", "other.txt": "2", "level.umap": "3"}
        workspace = cluster.create_workspace("a1", "game", "ada", files, token)
        options = {"cwd": workspace, "token": token}
        cluster.run_setup("a1", "edit", "notes.txt", **options)
        cluster.run_setup("a1", "lock", "level.umap", **options)
        cluster.require_convergence()
        cluster.stop_node("c1")
        path = "game/other.txt" if IS_CONTROL else "game/level.umap"
        (head,) = require_reply(cluster.send_request("a1", "GET", f"/v1/heads/{path}"), 200)[
            "heads"
        ]
        headers = create_key_header() | {"Deltastore-Predecessors": "ab" * 16}
        target = f"/v1/files/{path}?force=true&parent={head['id']}"
        require_reply(cluster.repeat_request("a1", "PUT", target, b"4", headers=headers), 201)
        time.sleep(5)
        require_condition(cluster.get_status("a1")["unnumbered_count"] == 1, "the save is numbered")
        start_time, variables = time.time(), {"DELTASTORE_RETRY_TIMEOUT_S": "15"}
        cluster.run_logged(
            "a1", "unlock", "notes.txt", "level.umap", environment=variables, **options
        )
        print(f"duration_s={time.time() - start_time:.1f}")
        locks = require_reply(cluster.send_request("a1", "GET", "/v1/locks?prefix=game/"), 200)
        if locks["locks"]:
            yield f"locks remain after unlock: {[lock['path'] for lock in locks['locks']]}"


run_reproduction(find_faults)
