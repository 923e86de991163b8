"""An editor writes a stale buffer after one save of an `undo` and a `mv`. The control saves each by itself."""

from workspace_support import *

INITIAL = "".join(f"setting_{index} = {index * 7919}\n" for index in range(30))
EDITED_BY_BOB = INITIAL.replace("setting_5 =", "edit_of_bob =")
EDITED_BY_ANN = INITIAL.replace("setting_25 =", "edit_of_ann =")


def has_bug(cluster):
    ann, bob = create_users(cluster, {"old": INITIAL})
    bob.save_text("old", EDITED_BY_BOB)
    bob.save_text("old", EDITED_BY_BOB.replace("setting_15 =", "mistake_of_bob ="))
    ann.run_command("sync", expected=0)
    ann.run_command("undo", 3, expected=0)
    if IS_CONTROL:
        ann.run_command("save", "-m", "undo", expected=0)
    ann.run_command("mv", "old", "new", expected=0)
    ann.run_command("save", "-m", "rename", expected=0)
    assert ann.read_text("new") == EDITED_BY_BOB
    result = ann.save_text("new", EDITED_BY_ANN, expected=None)
    print(f"exit_status={result.returncode} {result.stdout!r}")
    return result.returncode == 0


run_reproduction(has_bug)
