"""S3, W8: `unshelve` applies a shelf "for the next save", and `save` finds new, changed and moved files.

Trigger: a shelf adds files that the workspace's patterns ignore. After `unshelve`, the user edits one and moves
another with `deltastore mv`, which prints "added" and advises `save`. `save` must store both, or else refuse
and store both with the command that it names. The control neither edits nor moves them.
"""

import json

import harness
from branches_support import IS_CONTROL, Workspace, report_result, run_reproduction


def check_promise(cluster):
    author = Workspace.create_empty(cluster, "game/main", "author")
    author.create_texts("base.txt")
    author.save_change("Add")
    user = Workspace.create_clone(cluster, "game/main", "user")
    author.create_texts("edited.obj", "moved.obj", "untouched.obj")
    shelf = json.loads(author.require_command("--json", "shelve", "-m", "Models").stdout)["shelf"]
    harness.write_file(user.root / ".deltastoreignore", "*.obj\n")
    user.save_change("Ignore object files")
    user.require_command("unshelve", shelf)
    if not IS_CONTROL:
        user.replace_line("edited.obj", 2, "review fix")
        user.require_command("mv", "moved.obj", "renamed.obj")
    result = user.run_command("save", "-m", "Submit the shelf")
    if result.returncode == 3 and "save -m TEXT . edited.obj" in result.stdout:
        result = user.run_command("save", "-m", "Submit the shelf", ".", "edited.obj")
    expected = sorted(harness.read_tree(user.root))
    actual = sorted(harness.read_tree(Workspace.create_clone(cluster, "game/main", "result").root))
    return report_result(expected, f"status={result.returncode} {actual}", actual == expected)


run_reproduction(check_promise, site_count=2)
