"""Saves an edited copy of an old version with an `undo` of the original. The control omits the copy."""

from workspace_support import *

INITIAL = "".join(f"setting_{index} = {index * 7919}\n" for index in range(30))
EDITED_BY_BOB = INITIAL.replace("setting_5 =", "edit_of_bob =")
EDITED_BY_ANN = INITIAL.replace("setting_25 =", "edit_of_ann =")


def has_bug(cluster):
    ann, bob = create_users(cluster, {"level": INITIAL})
    bob.save_text("level", EDITED_BY_BOB)
    bob.save_text("level", EDITED_BY_BOB.replace("setting_15 =", "mistake_of_bob ="))
    ann.run_command("sync", expected=0)
    ann.run_command("restore", "level", "--change", 1, expected=0)
    if not IS_CONTROL:
        ann.run_command("cp", "level", "variant", expected=0)
        ann.write_text("variant", EDITED_BY_ANN)
    ann.run_command("revert", "level", expected=0)
    ann.run_command("undo", 3, expected=0)
    result = ann.run_command("save", "-m", "undo")
    print(f"exit_status={result.returncode} {result.stdout!r}")
    if result.returncode == 3:
        ann.run_command("resolve", "level", expected=0)
    return cluster.run_cli("get", "game/level").stdout != EDITED_BY_BOB


run_reproduction(has_bug)
