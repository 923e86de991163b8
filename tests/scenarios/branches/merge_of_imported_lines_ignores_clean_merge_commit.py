"""R4: `merge` of imported lines gives the right tree, or is refused and changes nothing.

Trigger: in git, main merges the feature, and the feature merges main back. Then main deletes a file. The last common
commit is main's merge, which stores no version in main. With one of its parents as the base, the deleted file returns.
In the control, main has an ordinary commit between the two merges.
"""

import harness
from branches_support import IS_CONTROL, Workspace, run_reproduction
from import_support import Repository, check_merges


def check_promise(cluster):
    repository = Repository(cluster)
    repository.commit_files("main", {"base.txt": "base\n"})
    repository.run_git("branch", "feature")
    repository.commit_files("feature", {"feature.txt": "first\n"})
    repository.commit_files("main", {"mistake.txt": "mistake\n"})
    repository.merge_branch("feature", "main")
    if IS_CONTROL:
        repository.commit_files("main", {"base.txt": "edit\n"})
    repository.merge_branch("main", "feature")
    repository.commit_files("feature", {"feature.txt": "second\n"})
    repository.commit_files("main", {"mistake.txt": None})
    repository.import_lines("game", "feature")
    repository.merge_branch("feature", "main")
    expected = harness.read_tree(repository.root)
    main = Workspace.create_clone(cluster, "game/main", "main")
    return check_merges(main, ["game/feature"], expected)


run_reproduction(check_promise, site_count=2)
