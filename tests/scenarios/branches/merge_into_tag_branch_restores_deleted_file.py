"""`merge` brings the unmerged changes of a related branch, and nothing else.

Trigger: after its last sync, a workspace of main adds temporary.txt, a feature is branched, and the workspace
deletes the file and is tagged. The tag has no entry for the file, so `locate_tagged_file` takes it for one that
does not exist yet. A merge of the feature into the tag's branch restores it with exit 0. Two renames instead
give a false conflict. 0.4.0 is wrong too. With --control, the workspace syncs before it is tagged.
"""

from branches_support import IS_CONTROL, Workspace, report_result, run_reproduction


def check_promise(cluster):
    main = Workspace.create_empty(cluster, "game/main", "main")
    main.create_texts("a.txt", "b.txt")
    main.save_change("Add files")
    main.sync_to_number()
    main.require_command("branch", "create", "game/main", "game/other")
    main.create_texts("temporary.txt")
    main.save_change("Add a file")
    feature = main.create_branch("game/feature", "feature")
    main.require_command("rm", "temporary.txt")
    main.replace_line("a.txt", 3, "the fix")
    main.save_change("Delete the file")
    if IS_CONTROL:
        main.sync_to_number()
    main.require_command("tag", "create", "game/1.0")
    release = main.create_branch("game/release", "release", "--tag", "game/1.0")
    feature.replace_line("b.txt", 3, "the feature")
    feature.save_change("Feature")
    status = release.merge_branch("game/feature")
    has_file = (release.root / "temporary.txt").exists()
    return report_result(
        "temporary.txt stays deleted",
        f"status={status} has_file={has_file}",
        status == 0 and not has_file,
    )


run_reproduction(check_promise)
