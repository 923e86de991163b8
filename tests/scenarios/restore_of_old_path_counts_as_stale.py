"""Restores and edits the old path of a file that was renamed and then edited. The control omits the rename.

With `--unedited`, it saves the result of `restore` as it is.
With `--move`, an unsaved rename precedes `restore`.
"""

from workspace_support import *

INITIAL = "".join(f"setting_{index} = {index * 7919}\n" for index in range(30))
EDITED_BY_BOB = INITIAL.replace("setting_5 =", "edit_of_bob =")
EDITED_BY_ANN = INITIAL.replace("setting_25 =", "edit_of_ann =")


def has_bug(cluster):
    ann, bob = create_users(cluster, {"old": INITIAL})
    path = "old" if IS_CONTROL else "new"
    if not IS_CONTROL:
        bob.run_command("mv", "old", "new", expected=0)
        bob.run_command("save", "-m", "rename", expected=0)
    ann.run_command("sync", expected=0)
    bob.save_text(path, EDITED_BY_BOB)
    ann.run_command("sync", expected=0)
    if "--move" in sys.argv:
        ann.run_command("mv", path, "newer", expected=0)
    ann.run_command("restore", "old", "--change", 1, expected=0)
    assert ann.read_text("old") == INITIAL
    if "--unedited" not in sys.argv:
        ann.write_text("old", EDITED_BY_ANN)
    result = ann.run_command("save", "-m", "restore")
    print(f"exit_status={result.returncode} {result.stdout!r}")
    return "stale" in result.stdout


run_reproduction(has_bug)
