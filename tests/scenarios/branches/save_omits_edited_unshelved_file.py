"""`save` exits 0 without an edited unshelved file that a pattern ignores, and prints no warning.

docs/artist/shelves.md: "`save` refuses until you name it, or `revert` it". Before the `save`, a `revert` has
failed because of a mistyped second path, or with `--switch` the workspace has switched. `--control` runs neither.
"""

import sys

from branches_support import IS_CONTROL, Workspace, report_result, run_reproduction


def check_promise(cluster):
    bob = Workspace.create_empty(cluster, "game/main", "bob")
    bob.create_texts("a.txt")
    bob.save_change("First")
    bob.create_texts("mesh.obj")
    bob.require_command("shelve", "-m", "Mesh")
    bob.require_command("sync", "--exact")
    (bob.root / ".deltastoreignore").write_text("*.obj\n")
    bob.save_change("Ignore")
    bob.require_command("branch", "create", "game/main", "game/dev")
    ann = Workspace.create_clone(cluster, "game/main", "ann")
    ann.require_command("unshelve", "admin/1")
    ann.replace_line("mesh.obj", 1, "edited by Ann")
    if "--switch" in sys.argv and not IS_CONTROL:
        ann.run_command("switch", "game/dev")
    elif not IS_CONTROL:
        assert ann.run_command("revert", ".", "mistyped").returncode == 1
    ann.replace_line("a.txt", 1, "uses mesh.obj")
    result = ann.run_command("save", "-m", "Add the mesh")
    is_named = "mesh.obj" in result.stdout + result.stderr
    return report_result(
        "`save` names mesh.obj", f"status={result.returncode}, {is_named=}", is_named
    )


run_reproduction(check_promise, site_count=2)
