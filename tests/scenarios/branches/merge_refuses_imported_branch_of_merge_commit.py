"""R4: `merge` brings all unmerged changes of a related branch, also of an imported one.

Trigger: the branch starts at a commit that stores no version in the main line, such as the `--no-ff` merge of a pull
request. In the control, it starts one ordinary commit later. Both fail while `merge` refuses all imported lines.
"""

import harness
from branches_support import IS_CONTROL, Workspace, report_result, run_reproduction
from import_support import Repository


def check_promise(cluster):
    repository = Repository(cluster)
    repository.commit_files("main", {"base.txt": "base\n"})
    repository.run_git("branch", "request")
    repository.commit_files("request", {"request.txt": "request\n"})
    repository.merge_branch("request", "main")
    if IS_CONTROL:
        repository.commit_files("main", {"base.txt": "edit\n"})
    repository.run_git("branch", "feature")
    repository.commit_files("feature", {"feature.txt": "feature\n"})
    repository.import_lines("game", "feature")
    expected = ["base.txt", "feature.txt", "request.txt"]
    main = Workspace.create_clone(cluster, "game/main", "main")
    status = main.run_command("merge", "game/feature").returncode
    actual = sorted(harness.read_tree(main.root))
    return report_result(expected, f"status={status} {actual}", (status, actual) == (0, expected))


run_reproduction(check_promise, site_count=2)
