"""A workspace whose last save a restore has lost cannot save any file while one site is down.

Ann saves after the backup, and the cluster is restored. Site c fails before her next `sync`. She then
saves a new, unrelated file. The control makes her save before the backup.
"""

import time

from known_support import IS_CONTROL, Deployment, run_reproduction

DETECTION_DURATION_S = 5


def find_faults():
    with Deployment({"a": 1, "b": 1, "c": 1}) as cluster:
        cluster.create_workspace("a1", "game/", "bob", {"first.txt": b"first\n"})
        cluster.get_last_number("a1", "game")
        cluster.run_setup("a1", "clone", "game/", "ann")
        workspace = cluster.root / "ann"
        (workspace / "lost.txt").write_text("lost\n")
        if IS_CONTROL:
            cluster.run_setup("a1", "save", "-m", "Add a file", cwd=workspace)
        cluster.run_setup("a1", "backup", "create", "backup")
        if not IS_CONTROL:
            cluster.run_setup("a1", "save", "-m", "Add a file", cwd=workspace)
        cluster.reinstall_nodes(list(cluster.nodes))
        cluster.require_convergence()
        cluster.run_setup("a1", "backup", "restore", "backup", "--keep-tokens")
        cluster.require_convergence()
        cluster.stop_node("c1")
        time.sleep(DETECTION_DURATION_S)
        (workspace / "new.txt").write_text("new\n")
        cluster.run_logged("a1", "sync", cwd=workspace)
        result = cluster.run_logged("a1", "save", "-m", "Add another file", cwd=workspace)
        if result.returncode != 0:
            yield f"sites a and b are ready, but `save` exited with status={result.returncode}"


run_reproduction(find_faults)
