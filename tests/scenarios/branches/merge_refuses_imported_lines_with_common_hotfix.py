"""R4: `merge` brings all unmerged changes of a related branch, also of an imported one.

Trigger: git has merged a hotfix branch into both lines, so their last common commit has a `merge_time` in both.
In the control, only main has the hotfix. Both fail while `merge` refuses all imported lines.
"""

import harness
from branches_support import IS_CONTROL, Workspace, report_result, run_reproduction
from import_support import Repository


def check_promise(cluster):
    repository = Repository(cluster)
    repository.commit_files("main", {"base.txt": "base\n"})
    repository.run_git("branch", "feature")
    repository.run_git("branch", "hotfix")
    repository.commit_files("feature", {"feature.txt": "feature\n"})
    repository.commit_files("hotfix", {"hotfix.txt": "hotfix\n"})
    repository.commit_files("main", {"base.txt": "edit\n"})
    repository.merge_branch("hotfix", "main")
    if not IS_CONTROL:
        repository.merge_branch("hotfix", "feature")
    repository.import_lines("game", "feature")
    expected = ["base.txt", "feature.txt", "hotfix.txt"]
    main = Workspace.create_clone(cluster, "game/main", "main")
    status = main.run_command("merge", "game/feature").returncode
    actual = sorted(harness.read_tree(main.root))
    return report_result(expected, f"status={status} {actual}", (status, actual) == (0, expected))


run_reproduction(check_promise, site_count=2)
