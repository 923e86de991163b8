"""R4: `merge` brings all unmerged changes of a related branch, also of an imported one.

Trigger: the branch starts at a commit that stores no version in the main line, such as the `--no-ff` merge of a pull
request. In the control, it starts one ordinary commit later.
"""

from branches_support import IS_CONTROL, run_reproduction
from import_support import check_git_merges, create_repository


def check_promise(cluster):
    repository = create_repository(cluster, "request")
    repository.commit_files("request", {"request.txt": "request\n"})
    repository.merge_branch("request", "main")
    if IS_CONTROL:
        repository.commit_files("main", {"base.txt": "edit\n"})
    repository.run_git("branch", "feature")
    repository.commit_files("feature", {"feature.txt": "feature\n"})
    return check_git_merges(repository, "main", "feature")


run_reproduction(check_promise, site_count=2)
