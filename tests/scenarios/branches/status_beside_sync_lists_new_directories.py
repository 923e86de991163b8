"""W2: `status` works beside another command, and shows no false edits.

Trigger: `sync` has created new directories, and has not yet written their files. `status` must not list them as added
empty directories. The script stops `sync` with SIGSTOP at that point. In the control, `sync` ends first.
"""

import signal
import threading

import harness
from branches_support import IS_CONTROL, Workspace, report_result, run_reproduction


def check_promise(cluster):
    main = Workspace.create_empty(cluster, "game/main", "main")
    main.create_texts("a.txt")
    main.save_change("Add")
    user = Workspace.create_clone(cluster, "game/main", "user")
    main.create_texts(*(f"new/{index % 50}/{index}.txt" for index in range(500)))
    assert cluster.run_cli("save", "-m", "Add more", cwd=main.root).returncode == 0
    process = cluster.start_cli("sync", cwd=user.root)
    reader = threading.Thread(target=process.communicate)
    reader.start()
    if IS_CONTROL:
        reader.join()
    else:
        assert harness.wait_until((user.root / "new").exists, 30, 0.0002), "sync wrote nothing"
        process.send_signal(signal.SIGSTOP)
    output = cluster.run_cli("status", cwd=user.root).stdout
    process.send_signal(signal.SIGCONT)
    reader.join()
    added = [line for line in output.splitlines() if line.startswith("added")]
    return report_result("no unsaved changes", f"count={len(added)} {added[:3]}", not added)


run_reproduction(check_promise, site_count=2)
