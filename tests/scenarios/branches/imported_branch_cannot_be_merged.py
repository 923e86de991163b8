"""R4: `merge` brings all unmerged changes of a related branch, also of an imported one, in both directions.

Trigger: a git repository with an open feature branch is imported. In the control, main has no later commit.
"""

from branches_support import IS_CONTROL, run_reproduction
from import_support import check_git_merges, create_repository


def check_promise(cluster):
    repository = create_repository(cluster, "feature")
    repository.commit_files("feature", {"feature.txt": "feature\n"})
    if not IS_CONTROL:
        repository.commit_files("main", {"fix.txt": "fix\n"})
    is_kept = check_git_merges(repository, "main", "feature")
    return is_kept & check_git_merges(repository, "feature", "main", depot="other")


run_reproduction(check_promise, site_count=2)
