"""R4: `merge` of imported lines gives git's tree.

Trigger: in git, main merges the feature, and the feature merges main back. Then main deletes a file. The last common
commit is main's merge, which stores no version in main. With one of its parents as the base, the deleted file returns.
In the control, main has an ordinary commit between the two merges.
"""

from branches_support import IS_CONTROL, run_reproduction
from import_support import check_git_merges, create_repository


def check_promise(cluster):
    repository = create_repository(cluster, "feature")
    repository.commit_files("feature", {"feature.txt": "first\n"})
    repository.commit_files("main", {"mistake.txt": "mistake\n"})
    repository.merge_branch("feature", "main")
    if IS_CONTROL:
        repository.commit_files("main", {"base.txt": "edit\n"})
    repository.merge_branch("main", "feature")
    repository.commit_files("feature", {"feature.txt": "second\n"})
    repository.commit_files("main", {"mistake.txt": None})
    return check_git_merges(repository, "main", "feature")


run_reproduction(check_promise, site_count=2)
