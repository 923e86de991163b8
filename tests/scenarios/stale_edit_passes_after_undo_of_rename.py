"""An editor writes a stale buffer after an unsaved `undo` of a rename. `--move` uses `mv`, and the control neither."""

from stale_edit_support import *
from workspace_support import *


def has_bug(cluster):
    ann, bob = create_users(cluster, {"old": INITIAL})
    bob.save_text("old", EDITED_BY_BOB)
    ann.run_command("sync", expected=0)
    save_rename(ann)
    if not IS_CONTROL:
        ann.run_command(
            *(["mv", "new", "old"] if "--move" in sys.argv else ["undo", 3]), expected=0
        )
    path = "new" if IS_CONTROL else "old"
    return is_stale_edit_accepted(ann, path)


run_reproduction(has_bug)
