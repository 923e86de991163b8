"""W7, W14: `resolve` restores a line that a saved undo has removed, if the mistake came with a rename.

As `resolve_discards_saved_undo_of_rebuilt_workspace`, but the mistake's change moves the file, and a later one
moves it back. The control saves the mistake before the move.
"""

import shutil

from branches_support import IS_CONTROL, Workspace, report_result, run_reproduction


def check_promise(cluster):
    user = Workspace.create_empty(cluster, "game/main", "user")
    user.create_texts("level.txt")
    user.save_change("Add")
    original = (user.root / "level.txt").read_bytes()
    user.replace_line("level.txt", 2, "mistake")
    if IS_CONTROL:
        user.save_change("Mistake")
    for paths in (("level.txt", "other.txt"), ("other.txt", "level.txt")):
        user.require_command("mv", *paths)
        user.save_change("Move")
    (user.root / "level.txt").write_bytes(original)
    shutil.rmtree(user.root / ".deltastore")
    user.require_command("init", "game/main")
    user.run_command("sync")
    status = user.run_command("save", "level.txt", "-m", "Undo the mistake").returncode
    if status == 3:
        status = user.run_command("resolve", "level.txt").returncode
    has_mistake = user.has_line("level.txt", "mistake")
    return report_result("the undo stays", f"{status=} {has_mistake=}", not has_mistake)


run_reproduction(check_promise, site_count=2)
