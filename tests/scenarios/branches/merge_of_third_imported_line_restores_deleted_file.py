"""R4: `merge` of imported lines gives git's tree.

Trigger: in git, the feature merges main, and main then deletes a file. After the import, game/release merges
game/main and then game/feature. If the graph lacks the edge from main to the feature, the file returns.
In the control, git has not merged main into the feature.
"""

from branches_support import IS_CONTROL, run_reproduction
from import_support import check_git_merges, create_repository


def check_promise(cluster):
    repository = create_repository(cluster, "feature", "release")
    for name in ("feature", "release"):
        repository.commit_files(name, {f"{name}.txt": f"{name}\n"})
    repository.commit_files("main", {"mistake.txt": "mistake\n"})
    if not IS_CONTROL:
        repository.merge_branch("main", "feature")
    repository.commit_files("main", {"mistake.txt": None})
    return check_git_merges(repository, "release", "main", "feature")


run_reproduction(check_promise, site_count=2)
