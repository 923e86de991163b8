"""R4: `merge` of imported lines gives the right tree, or is refused and changes nothing.

Trigger: a topic branch that starts before the branch point is merged into both lines in git, and main undoes it.
The import of the feature lists only descendants of its branch point. With a base that lacks the topic, its file
returns. In the control, only main has merged the topic.
"""

import harness
from branches_support import IS_CONTROL, Workspace, run_reproduction
from import_support import Repository, check_merges


def check_promise(cluster):
    repository = Repository(cluster)
    repository.commit_files("main", {"base.txt": "base\n"})
    repository.run_git("branch", "topic")
    repository.commit_files("topic", {"topic.txt": "topic\n"})
    repository.commit_files("main", {"base.txt": "edit\n"})
    repository.run_git("branch", "feature")
    repository.commit_files("feature", {"feature.txt": "feature\n"})
    repository.merge_branch("topic", "main")
    if not IS_CONTROL:
        repository.merge_branch("topic", "feature")
    repository.commit_files("main", {"topic.txt": None})
    repository.import_lines("game", "feature")
    repository.merge_branch("feature", "main")
    expected = harness.read_tree(repository.root)
    main = Workspace.create_clone(cluster, "game/main", "main")
    return check_merges(main, ["game/feature"], expected)


run_reproduction(check_promise, site_count=2)
