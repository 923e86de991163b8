"""W7, W14: a rebuilt state keeps edits, and `resolve` exits 3 where it cannot know.

Trigger: a user removes a colleague's line by hand, and `.deltastore/` is deleted and rebuilt. The user follows
the advice "If it undoes a later version, run `deltastore save PATH`". That save has the old version as its parent,
so it conflicts with the version that it undoes. A merge sees no edit on this side, and would restore the removed
line, so `resolve` must refuse it, and keep the undo with `--force`. The control keeps `.deltastore/`.
"""

import shutil

from branches_support import IS_CONTROL, Workspace, report_result, run_reproduction


def check_promise(cluster):
    main = Workspace.create_empty(cluster, "game/main", "main")
    main.create_texts("level.txt")
    main.save_change("Add")
    original = (main.root / "level.txt").read_bytes()
    main.replace_line("level.txt", 2, "mistake")
    main.save_change("Mistake")
    user = Workspace.create_clone(cluster, "game/main", "user")
    (user.root / "level.txt").write_bytes(original)
    if not IS_CONTROL:
        shutil.rmtree(user.root / ".deltastore")
        user.require_command("init", "game/main")
        user.run_command("sync")
    status = user.run_command("save", "level.txt", "-m", "Undo the mistake").returncode
    if status == 3:
        status = user.run_command("resolve", "level.txt").returncode
    if status == 3:
        user.require_command("resolve", "level.txt", "--force")
    clone = Workspace.create_clone(cluster, "game/main", "result")
    has_mistake = any(workspace.has_line("level.txt", "mistake") for workspace in (user, clone))
    return report_result(
        "the undo stays", f"status={status} has_mistake={has_mistake}", not has_mistake
    )


run_reproduction(check_promise, site_count=2)
