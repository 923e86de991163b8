"""R4: `merge` of imported lines gives the right tree, or is refused and changes nothing.

Trigger: in git, the feature merges main, and main then deletes a file. After the import, game/release merges
game/main and then game/feature. If the graph lacks the edge from main to the feature, the file returns.
In the control, git has not merged main into the feature.
"""

import harness
from branches_support import IS_CONTROL, Workspace, run_reproduction
from import_support import Repository, check_merges


def check_promise(cluster):
    repository = Repository(cluster)
    repository.commit_files("main", {"base.txt": "base\n"})
    for name in ("feature", "release"):
        repository.run_git("branch", name, "main")
        repository.commit_files(name, {f"{name}.txt": f"{name}\n"})
    repository.commit_files("main", {"mistake.txt": "mistake\n"})
    if not IS_CONTROL:
        repository.merge_branch("main", "feature")
    repository.commit_files("main", {"mistake.txt": None})
    repository.import_lines("game", "feature", "release")
    repository.merge_branch("main", "release")
    repository.merge_branch("feature", "release")
    expected = harness.read_tree(repository.root)
    release = Workspace.create_clone(cluster, "game/release", "release")
    return check_merges(release, ["game/main", "game/feature"], expected)


run_reproduction(check_promise, site_count=2)
