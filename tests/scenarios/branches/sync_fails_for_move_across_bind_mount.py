"""`sync` exits 1 for a colleague's move across a bind mount, and says that an untouched file has changed (W3).

Needs a mount namespace. `--overlay` puts the workspace on overlayfs, and `--control` has no bind mount.
"""

import subprocess
import sys

from branches_support import IS_CONTROL, Workspace, report_result, run_reproduction


def check_promise(cluster):
    bob = Workspace.create_empty(cluster, "game", "bob")
    bob.create_texts("art/a.txt", "top.txt")
    bob.save_change("First")
    volume = cluster.root / "volume"
    for name in ("lower", "upper", "work", "merged"):
        (volume / name).mkdir(parents=True)
    if "--overlay" in sys.argv:
        options = f"lowerdir={volume}/lower,upperdir={volume}/upper,workdir={volume}/work"
        subprocess.run(
            ["mount", "-t", "overlay", "-o", options, "overlay", volume / "merged"], check=True
        )
        cluster.mounts.append(volume / "merged")
    ann = Workspace.create_clone(cluster, "game", "volume/merged/ann")
    if not IS_CONTROL:
        subprocess.run(["mount", "--bind", ann.root / "art", ann.root / "art"], check=True)
        cluster.mounts.insert(0, ann.root / "art")
    bob.require_command("mv", "top.txt", "art/top.txt")
    bob.save_change("Move")
    statuses = [ann.run_command("sync").returncode for _ in range(3)]
    return report_result("[0, 0, 0]", statuses, not any(statuses))


run_reproduction(check_promise, site_count=2)
