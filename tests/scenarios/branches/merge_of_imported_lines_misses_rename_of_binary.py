"""R4: `merge` of imported lines does not follow the rename of a binary file that a git merge has brought.

Main adds a texture, and the feature merges main in git. Main then renames the texture, and the feature edits
it. Git merges that cleanly. In the control, the texture is older than the branch point.
"""

from branches_support import IS_CONTROL, run_reproduction
from import_support import check_git_merges, create_repository

TEXTURE = bytes(range(256)) * 20


def check_promise(cluster):
    repository = create_repository(cluster, "feature")
    repository.commit_files("main", {"wall.png": TEXTURE})
    if IS_CONTROL:
        repository.run_git("branch", "--force", "feature")
    else:
        repository.commit_files("feature", {"feature.txt": "feature\n"})
        repository.merge_branch("main", "feature")
    repository.commit_files("main", {"wall.png": None, "stone.png": TEXTURE})
    repository.commit_files("feature", {"wall.png": TEXTURE + b"edit"})
    return check_git_merges(repository, "main", "feature")


run_reproduction(check_promise)
