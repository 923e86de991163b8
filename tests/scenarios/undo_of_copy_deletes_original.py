"""Undoes a move of `draft` over `hero`, and then the creation of `draft`. The control omits the move and its undo."""

from workspace_support import *


def has_bug(cluster):
    (ann,) = create_users(cluster, {"hero": "old\n"}, ["ann"])
    ann.run_command("cp", "hero", "draft", expected=0)
    ann.run_command("save", "-m", "copy", expected=0)
    if not IS_CONTROL:
        ann.run_command("rm", "hero", expected=0)
        ann.run_command("mv", "draft", "hero", expected=0)
        ann.save_text("hero", "new\n")
        ann.run_command("undo", 3, expected=0)
        ann.run_command("save", "-m", "undo", expected=0)
    assert ann.read_text("hero") == ann.read_text("draft") == "old\n"
    result = ann.run_command("undo", 2)
    print(f"exit_status={result.returncode} {result.stdout!r}")
    return not (ann.root / "hero").exists() or (ann.root / "draft").exists()


run_reproduction(has_bug)
