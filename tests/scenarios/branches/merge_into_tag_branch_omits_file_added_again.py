"""R4: `merge` brings all unmerged changes of a related branch.

Trigger: since its last sync, a workspace has added and deleted a file. A colleague adds that path again, branches a
feature, and deletes it in main. The first workspace, which has seen none of that, is tagged. If the last
deletion before the tag's time counts as the tag's own, `merge` omits the file. In the control, the colleague deletes
it after the tag.
"""

import harness
from branches_support import IS_CONTROL, Workspace, report_result, run_reproduction


def check_promise(cluster):
    main = Workspace.create_empty(cluster, "game/main", "main")
    main.create_texts("a.txt", "b.txt")
    main.save_change("Add files")
    main.sync_to_number()
    main.create_texts("level.txt")
    main.save_change("Add a file")
    main.require_command("rm", "level.txt")
    main.save_change("Delete it")
    colleague = Workspace.create_clone(cluster, "game/main", "colleague")
    harness.write_file(colleague.root / "level.txt", "the new level\n")
    colleague.save_change("Add the new level")
    colleague.require_command("branch", "create", "game/main", "game/feature")
    if IS_CONTROL:
        main.require_command("tag", "create", "game/1.0")
    colleague.require_command("rm", "level.txt")
    colleague.save_change("Keep it only in the feature")
    main.require_command("tag", "create", "game/1.0")
    release = main.create_branch("game/release", "release", "--tag", "game/1.0")
    status = release.run_command("merge", "game/feature").returncode
    has_file = release.has_line("level.txt", "the new level")
    return report_result("level.txt arrives", f"status={status} has_file={has_file}", has_file)


run_reproduction(check_promise, site_count=2)
