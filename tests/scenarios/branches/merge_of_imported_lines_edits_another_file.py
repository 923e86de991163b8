"""R4: `merge` of imported lines moves an edit into another file, with status 0.

A hotfix copies `enemy.txt` to `troll.txt`, and then renames `enemy.txt` to `goblin.txt` and edits it. Git merges
it into main and into the release. The release edits `troll.txt`, and is merged into main. The hotfix starts
before the release's branch point; in the control it starts there.
"""

from branches_support import IS_CONTROL, run_reproduction
from import_support import check_git_merges, create_repository


def create_text(**values):
    return "".join(f"{name}={values.get(name, 0)}\n" for name in "abcdefghijkl")


def check_promise(cluster):
    repository = create_repository(cluster)
    repository.commit_files("main", {"enemy.txt": create_text()})
    repository.run_git("branch", "hotfix")
    if not IS_CONTROL:
        repository.commit_files("main", {"main.txt": "main\n"})
    repository.run_git("branch", "release")
    repository.commit_files("hotfix", {"troll.txt": create_text()})
    repository.commit_files("hotfix", {"enemy.txt": None, "goblin.txt": create_text(a=1)})
    for name in ("main", "release"):
        repository.commit_files(name, {f"{name}-2.txt": f"{name} 2\n"})
        repository.merge_branch("hotfix", name)
    repository.commit_files("release", {"troll.txt": create_text(f=99)})
    repository.commit_files("main", {"goblin.txt": create_text(a=1, k=5)})
    return check_git_merges(repository, "main", "release")


run_reproduction(check_promise)
