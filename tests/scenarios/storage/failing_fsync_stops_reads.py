"""A node whose fsync keeps failing serves no content.

Trigger: the volumes of all three sites are full, and report that at fsync, as NFS and thin volumes do. All sites
store everything, so they fill together. strace injects ENOSPC into the syncs of the content log; every read of the disks
succeeds. (If the catalog's syncs fail too, 0.4.0 also refuses the reads.)
With `--one-node`, only a1's fsync fails (EIO), and its site is cut off.
`--control` injects no error. Needs strace.
"""

import os
import subprocess
import sys
import time

from known_support import (
    IS_CONTROL,
    Deployment,
    require_condition,
    require_reply,
    run_reproduction,
)

IS_ONE_NODE = "--one-node" in sys.argv


def find_faults():
    with Deployment({"a": 1, "b": 1, "c": 1}) as deployment:
        contents = {f"game/file{index}": os.urandom(50_000) for index in range(5)}
        ids = {
            path: require_reply(
                deployment.repeat_request("a1", "PUT", f"/v1/files/{path}", content), 201
            )["id"]
            for path, content in contents.items()
        }
        deployment.require_convergence()
        names = ["a1"] if IS_ONE_NODE else list(deployment.nodes)
        rule = f"inject=fsync,fdatasync:error={'EIO' if IS_ONE_NODE else 'ENOSPC'}"
        command = [
            "strace",
            "-f",
            "-qq",
            "-o",
            "/dev/null",
            "-e",
            "trace=fsync,fdatasync",
            "-e",
            rule,
        ]
        tracers = []
        for name in [] if IS_CONTROL else names:
            paths = [
                f"-P{path}" for path in deployment.get_machine_path(name).glob("*/content-*.log")
            ]
            tracers.append(
                subprocess.Popen([*command, *paths, "-p", str(deployment.processes[name].pid)])
            )
        try:
            time.sleep(2)
            for name in names:
                status, _ = deployment.save_file(name, f"game/new-{name}", os.urandom(5000))
                require_condition(
                    IS_CONTROL or status != 201, "the save has not met the injected error"
                )
            if IS_ONE_NODE:
                deployment.cut_links(["a1"], ["b1", "c1"])
            time.sleep(10)
            replies = {
                path: deployment.send_request("a1", "GET", f"/v1/files/{path}?version={ids[path]}")
                for path in ids
            }
        finally:
            for tracer in tracers:
                tracer.terminate()
                tracer.wait()
        failures = [reply for path, reply in replies.items() if reply != (200, contents[path])]
        print(f"expected: all {len(ids)} old versions are read; actual: {len(failures)} reads fail")
        if failures:
            yield f"an intact, acknowledged version gives {failures[0]}"


run_reproduction(find_faults)
