"""Restores and edits the old path of a file that was renamed and then edited. The control omits the rename.

With `--unedited`, it saves the result of `restore` as it is.
With `--move`, an unsaved rename precedes `restore`.
"""

from stale_edit_support import *
from workspace_support import *


def has_bug(cluster):
    ann, bob = create_users(cluster, {"old": INITIAL})
    path = "old" if IS_CONTROL else "new"
    if not IS_CONTROL:
        save_rename(bob)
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
