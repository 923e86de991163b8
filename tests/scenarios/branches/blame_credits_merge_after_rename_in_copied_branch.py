"""`blame` shows the version that introduced each line, and follows merged lines into their source.

Trigger: a branch that is stored as copies has renamed the file. The merge follows the rename, although the source's
file has another `file_id` and another path. The control has no rename.
"""

import json

from branches_support import IS_CONTROL, Workspace, report_result, run_reproduction


def check_promise(cluster):
    main = Workspace.create_empty(cluster, "game/main", "main")
    main.create_texts("old.txt")
    main.save_change("Add")
    port, path = main.create_branch("port/main", "port"), "old.txt" if IS_CONTROL else "new.txt"
    if not IS_CONTROL:
        port.require_command("mv", "old.txt", path)
    port.replace_line(path, 15, "port's edit")
    port.save_change("Port")
    main.replace_line("old.txt", 2, "main's fix")
    main.save_change("Fix")
    assert port.merge_branch("game/main") == 0, "the merge has failed"
    port.sync_to_number()
    line = json.loads(cluster.run_cli("--json", "blame", path, cwd=port.root).stdout)["lines"][2]
    expected = "game/main/old.txt"
    return report_result(expected, line["path"], line["path"] == expected)


run_reproduction(check_promise, site_count=2)
