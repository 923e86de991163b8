"""A buffer from before an unsaved merge passes `save` after `mv` to a path that a `sync` has vacated (W13, R4).

Bob renames a file, Ann syncs and merges, and then gives the file its former name. `--control` uses a third name.
"""

import harness
from branches_support import IS_CONTROL, Workspace, report_result, run_reproduction


def check_promise(cluster):
    bob = Workspace.create_empty(cluster, "game/main", "bob")
    bob.create_texts("old.txt")
    bob.save_change("First")
    carl = bob.create_branch("game/dev", "carl")
    carl.replace_line("old.txt", 12, "edited by Carl")
    carl.save_change("Edit of Carl")
    ann = Workspace.create_clone(cluster, "game/main", "ann")
    bob.replace_line("old.txt", 2, "edited by Bob")
    bob.save_change("Edit of Bob")
    ann.require_command("sync")
    bob.require_command("mv", "old.txt", "new.txt")
    bob.save_change("Rename")
    ann.require_command("sync")
    editor_buffer = (ann.root / "new.txt").read_text()
    ann.require_command("merge", "game/dev")
    path = "third.txt" if IS_CONTROL else "old.txt"
    ann.require_command("mv", "new.txt", path)
    harness.write_file(ann.root / path, editor_buffer + "typed later\n")
    status = ann.run_command("save", "-m", "Merge").returncode
    if status == 0:
        ann.merge_branch("game/dev")
        print("has the edit of Carl after another merge:", ann.has_line(path, "edited by Carl"))
    return report_result("`save` refuses the stale edit", f"{status=}", status == 3)


run_reproduction(check_promise, site_count=2)
