"""`switch` silently discards unsaved work that equals the other branch's file, such as a cherry-pick.

Promises R8 and W1. In the control, main has a further edit of that file, and `switch` refuses.
"""

from branches_support import IS_CONTROL, Workspace, report_result, run_reproduction


def check_promise(cluster):
    main = Workspace.create_empty(cluster, "game/main", "main")
    main.create_texts("level.txt")
    main.save_change("First")
    release = main.create_branch("game/release", "release")
    main.replace_line("level.txt", 2, "fixed")
    number = main.save_change("Fix")
    if IS_CONTROL:
        main.replace_line("level.txt", 12, "edited later")
        main.save_change("Edit")
    release.require_command("cherry-pick", "game/main", number)
    if release.run_command("switch", "game/main").returncode == 0:
        release.require_command("switch", "game/release")
    has_pick = release.has_line("level.txt", "fixed")
    return report_result("the unsaved pick stays", f"{has_pick=}", has_pick)


run_reproduction(check_promise)
