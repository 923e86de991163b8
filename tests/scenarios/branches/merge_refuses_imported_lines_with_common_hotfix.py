"""R4: `merge` brings all unmerged changes of a related branch, also of an imported one.

Trigger: git has merged a hotfix branch into both lines, so their last common commit has a `merge_time` in both.
In the control, only main has the hotfix.
"""

from branches_support import IS_CONTROL, run_reproduction
from import_support import check_git_merges, create_repository


def check_promise(cluster):
    repository = create_repository(cluster, "feature", "hotfix")
    repository.commit_files("feature", {"feature.txt": "feature\n"})
    repository.commit_files("hotfix", {"hotfix.txt": "hotfix\n"})
    repository.commit_files("main", {"base.txt": "edit\n"})
    repository.merge_branch("hotfix", "main")
    if not IS_CONTROL:
        repository.merge_branch("hotfix", "feature")
    return check_git_merges(repository, "main", "feature")


run_reproduction(check_promise, site_count=2)
