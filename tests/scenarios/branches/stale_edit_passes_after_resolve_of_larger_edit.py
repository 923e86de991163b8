"""A buffer from before `resolve` passes `save` if the user's unsaved edit was larger than the colleague's (W13).

Ann edits three lines, `sync` reports Bob's version, and `resolve` merges it into her file. Her editor then
writes its buffer again, which reverses all of Bob's change. In `--control`, Ann has edited one line.
"""

import harness
from branches_support import IS_CONTROL, Workspace, report_result, run_reproduction


def check_promise(cluster):
    bob = Workspace.create_empty(cluster, "game", "bob")
    bob.create_texts("a.txt")
    bob.save_change("First")
    ann = Workspace.create_clone(cluster, "game", "ann")
    bob.replace_line("a.txt", 2, "edited by Bob")
    bob.save_change("Edit of Bob")
    for index in (8,) if IS_CONTROL else (8, 12, 16):
        ann.replace_line("a.txt", index, f"line {index} of Ann")
    editor_buffer = (ann.root / "a.txt").read_text()
    assert ann.run_command("sync").returncode == 3
    ann.require_command("resolve", "a.txt")
    assert ann.has_line("a.txt", "edited by Bob")
    harness.write_file(ann.root / "a.txt", editor_buffer + "typed later\n")
    status = ann.run_command("save", "-m", "Edit of Ann").returncode
    bob.run_command("sync")
    is_kept = bob.has_line("a.txt", "edited by Bob")
    return report_result("Bob's edit stays in the head", f"{status=}, {is_kept=}", is_kept)


run_reproduction(check_promise, site_count=2)
