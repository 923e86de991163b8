"""`resolve DIRECTORY` removes a file without a conflict from the merge, if `merge` could not write it.

Promises R4 and R5, and builds.md: "A side decides only what conflicts".
Trigger: a program has a file open for writing during `merge`, and the user decides the merge's binary
conflict with `resolve . --take ours` (`--keep`: without `--take`). The control names the conflicting file.
"""

import sys

import harness
from branches_support import IS_CONTROL, Workspace, report_result, run_reproduction


def check_promise(cluster):
    main = Workspace.create_empty(cluster, "game/main", "main")
    main.create_texts("level.txt")
    harness.write_file(main.root / "hero.bin", b"\0first")
    main.save_change("First")
    feature = main.create_branch("game/feature", "feature")
    main.replace_line("level.txt", 2, "edited in main")
    harness.write_file(main.root / "hero.bin", b"\0main")
    main.save_change("Edit in main")
    harness.write_file(feature.root / "hero.bin", b"\0feature")
    feature.save_change("Edit in feature")

    with open(feature.root / "level.txt", "a"):
        feature.run_command("merge", "game/main")
    feature.run_command("status")
    side = [] if "--keep" in sys.argv else ["--take", "ours"]
    feature.run_command("resolve", "hero.bin" if IS_CONTROL else ".", *side)
    is_saved = feature.run_command("save", "-m", "Merge").returncode == 0
    if is_saved:
        feature.merge_branch("game/main")
    has_edit = feature.has_line("level.txt", "edited in main")
    return report_result(
        "`save` refuses the merge, or the branch gets the edit of level.txt",
        f"{is_saved=} {has_edit=}",
        has_edit or not is_saved,
    )


run_reproduction(check_promise)
