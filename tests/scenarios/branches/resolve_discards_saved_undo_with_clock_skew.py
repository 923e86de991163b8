"""W7, W14, F1: `resolve` restores a line that a saved undo has removed, if the mistake's node had a fast clock.

As `resolve_discards_saved_undo_of_rebuilt_workspace`, but site b, which saves the mistake, is 120 s ahead.
The control has equal clocks.
"""

import shutil

import harness
from branches_support import IS_CONTROL, Workspace, report_result, run_reproduction


def check_promise(cluster):
    cluster.stop_node("b1")
    cluster.start_node("b1", harness.create_clock_wrapper(0 if IS_CONTROL else 120))
    assert cluster.wait_for_convergence(), "the cluster did not converge"
    main = Workspace.create_empty(cluster, "game/main", "main")
    main.create_texts("level.txt")
    main.save_change("Add")
    original = (main.root / "level.txt").read_bytes()
    colleague = Workspace.create_clone(cluster, "game/main", "colleague", site="b")
    colleague.replace_line("level.txt", 2, "mistake")
    colleague.save_change("Mistake")
    user = Workspace.create_clone(cluster, "game/main", "user")
    (user.root / "level.txt").write_bytes(original)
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
    return report_result("the undo stays", f"{status=} {has_mistake=}", not has_mistake)


run_reproduction(check_promise)
