"""R4: `merge` of imported lines gives git's tree.

Trigger: a topic branch that starts before the branch point is merged into both lines in git, and main undoes it.
The import of the feature lists only descendants of its branch point. With a base that lacks the topic, its file
returns. In the control, only main has merged the topic.
"""

from branches_support import IS_CONTROL, run_reproduction
from import_support import check_git_merges, create_repository


def check_promise(cluster):
    repository = create_repository(cluster, "topic")
    repository.commit_files("topic", {"topic.txt": "topic\n"})
    repository.commit_files("main", {"base.txt": "edit\n"})
    repository.run_git("branch", "feature")
    repository.commit_files("feature", {"feature.txt": "feature\n"})
    repository.merge_branch("topic", "main")
    if not IS_CONTROL:
        repository.merge_branch("topic", "feature")
    repository.commit_files("main", {"topic.txt": None})
    return check_git_merges(repository, "main", "feature")


run_reproduction(check_promise, site_count=2)
