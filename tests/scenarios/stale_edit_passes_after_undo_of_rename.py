"""An editor writes a stale buffer after an unsaved `undo` of a rename. `--move` uses `mv`, and the control neither."""

from workspace_support import *

INITIAL = "".join(f"setting_{index} = {index * 7919}\n" for index in range(30))
EDITED_BY_BOB = INITIAL.replace("setting_5 =", "edit_of_bob =")
EDITED_BY_ANN = INITIAL.replace("setting_25 =", "edit_of_ann =")


def has_bug(cluster):
    ann, bob = create_users(cluster, {"old": INITIAL})
    bob.save_text("old", EDITED_BY_BOB)
    ann.run_command("sync", expected=0)
    ann.run_command("mv", "old", "new", expected=0)
    ann.run_command("save", "-m", "rename", expected=0)
    if not IS_CONTROL:
        ann.run_command(
            *(["mv", "new", "old"] if "--move" in sys.argv else ["undo", 3]), expected=0
        )
    path = "new" if IS_CONTROL else "old"
    assert ann.read_text(path) == EDITED_BY_BOB
    result = ann.save_text(path, EDITED_BY_ANN, expected=None)
    print(f"exit_status={result.returncode} {result.stdout!r}")
    return result.returncode == 0


run_reproduction(has_bug)
