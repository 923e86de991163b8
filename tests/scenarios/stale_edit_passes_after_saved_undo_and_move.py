"""An editor writes a stale buffer after one save of an `undo` and a `mv`. The control saves each by itself."""

from stale_edit_support import *
from workspace_support import *


def has_bug(cluster):
    ann, bob = create_users(cluster, {"old": INITIAL})
    bob.save_text("old", EDITED_BY_BOB)
    bob.save_text("old", EDITED_BY_BOB.replace("setting_15 =", "mistake_of_bob ="))
    ann.run_command("sync", expected=0)
    ann.run_command("undo", 3, expected=0)
    if IS_CONTROL:
        ann.run_command("save", "-m", "undo", expected=0)
    save_rename(ann)
    return is_stale_edit_accepted(ann, "new")


run_reproduction(has_bug)
