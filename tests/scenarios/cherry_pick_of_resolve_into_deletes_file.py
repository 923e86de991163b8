"""Picks a rename and the `resolve --into` of a saved edit. In the control the edit was not saved first."""

import re

from workspace_support import *


def get_change_id(result):
    return re.search(r"as change (\w+)", result.stdout)[1]


def has_bug(cluster):
    ann, bob = create_users(cluster, {"old": "1\n2\n3\n", "other": "other\n"}, depot="game/main")
    ann.run_command("branch", "create", "game/main", "game/release", expected=0)
    ann.run_command("mv", "old", "new", expected=0)
    rename = ann.run_command("save", "-m", "rename", expected=0)
    bob.write_text("old", "1\nedited\n3\n")
    if not IS_CONTROL:
        bob.run_command("save", "-m", "edit", expected=3)
    bob.run_command("sync", expected=3)
    resolution = bob.run_command("resolve", "old", "--into", "new", expected=0)
    eve = User(cluster, "eve", "game/release")
    eve.run_command("cherry-pick", "game/main", get_change_id(rename), expected=0)
    eve.run_command("save", "-m", "rename", expected=0)
    result = eve.run_command("cherry-pick", "game/main", get_change_id(resolution), "--force")
    print(f"exit_status={result.returncode} {result.stdout!r}")
    assert result.returncode in (0, 3), result.stderr
    return not (eve.root / "new").exists()


run_reproduction(has_bug)
