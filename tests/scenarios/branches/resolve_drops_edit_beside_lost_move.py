"""W14: after a restore has lost a move, the advised `resolve PATH` deletes a colleague's edit with status 0.

Ann has moved a file, edited it and saved both after the backup. Bob edits the old path after the restore. Ann's
save repeats the move without its link. The control has no restore.
"""

from branches_support import IS_CONTROL, Workspace, report_result, run_reproduction
from restored_cluster_support import create_backup, restore_backup


def check_promise(cluster):
    ann = Workspace.create_empty(cluster, "game/main", "ann")
    ann.create_texts("old.txt")
    ann.save_change("Add")
    bob = Workspace.create_clone(cluster, "game/main", "bob")
    create_backup(cluster)
    ann.require_command("mv", "old.txt", "new.txt")
    ann.save_change("Move")
    ann.replace_line("new.txt", 2, "ann")
    ann.save_change("Edit")
    if not IS_CONTROL:
        restore_backup(cluster)
    bob.replace_line("old.txt", 12, "bob")
    bob.run_command("save", "-m", "Bob")
    ann.run_command("save", "-m", "Again")
    ann.run_command("sync")
    status = ann.run_command("resolve", "old.txt").returncode
    is_kept = status == 3 or any(ann.has_line(path, "bob") for path in ("old.txt", "new.txt"))
    return report_result("a refusal, or Bob's line", f"{status=} {is_kept=}", is_kept)


run_reproduction(check_promise, site_count=2)
