"""Undoes the `resolve --into` of a saved edit after a later edit. In the control the edit was not saved first."""

import re

from workspace_support import *

TEXT = "".join(f"line {index}\n" for index in range(9))


def has_bug(cluster):
    ann, bob = create_users(cluster, {"old": TEXT})
    ann.run_command("mv", "old", "new", expected=0)
    ann.run_command("save", "-m", "rename", expected=0)
    bob.write_text("old", TEXT.replace("line 1", "edit of bob"))
    if not IS_CONTROL:
        bob.run_command("save", "-m", "edit", expected=3)
    bob.run_command("sync", expected=3)
    resolution = bob.run_command("resolve", "old", "--into", "new", expected=0)
    ann.run_command("sync", expected=0)
    ann.save_text("new", ann.read_text("new").replace("line 7", "edit of ann"))
    bob.run_command("sync", expected=0)
    result = bob.run_command("undo", re.search(r"as change (\w+)", resolution.stdout)[1])
    print(f"exit_status={result.returncode} {result.stdout!r} {result.stderr!r}")
    return "edit of ann" not in bob.read_text("new")


run_reproduction(has_bug)
