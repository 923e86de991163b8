"""A stale edit is saved if the file was renamed, and had two heads at its new path during the `sync`.

Promise W13. `sync` removes the old path and writes nothing; `resolve` then writes the new path. The
editor's buffer of the old path is written there. In the control, a colleague resolves the heads first.
"""

import harness
from branches_support import IS_CONTROL, Workspace, report_result, run_reproduction


def check_promise(cluster):
    bob = Workspace.create_empty(cluster, "game", "bob")
    bob.create_texts("old.txt")
    bob.save_change("First")
    ann = Workspace.create_clone(cluster, "game", "ann")
    editor_buffer = (ann.root / "old.txt").read_text()
    bob.require_command("mv", "old.txt", "new.txt")
    bob.save_change("Rename")
    carl = Workspace.create_clone(cluster, "game", "carl")
    bob.replace_line("new.txt", 2, "edited by Bob")
    bob.save_change("Edit of Bob")
    carl.replace_line("new.txt", 12, "edited by Carl")
    carl.run_command("save", "-m", "Edit of Carl")
    if IS_CONTROL:
        carl.require_command("resolve", "new.txt")
    if ann.run_command("sync").returncode == 3:
        ann.require_command("resolve", "new.txt")
    harness.write_file(ann.root / "new.txt", editor_buffer + "typed later\n")
    status = ann.run_command("save", "-m", "Edit of Ann").returncode
    return report_result("`save` refuses the stale edit", f"{status=}", status == 3)


run_reproduction(check_promise)
