"""R4: `merge` of imported lines puts an edit into a later file that has reused the path, with status 0.

Main renames `new.mat` to `stone.mat`, creates a similar `new.mat`, and renames that to `wood.mat`. The release
edits the first file. Git puts the edit into `stone.mat`. The control creates `wood.mat` directly.

With `--edit`, main also edits `stone.mat`, and with `--twin`, both of its files are equal. Only a conflict
or the edit in `stone.mat` is right then, in either direction of the merge.
"""

import sys

from branches_support import IS_CONTROL, Workspace, report_result, run_reproduction
from import_support import check_git_merges, create_repository

IS_EDITED, HAS_TWIN = "--edit" in sys.argv, "--twin" in sys.argv


def create_text(**values):
    return "".join(f"{name}={values.get(name, 0)}\n" for name in "abcdefghijkl")


def check_ambiguous_merge(cluster, destination, source):
    workspace = Workspace.create_clone(cluster, f"game/{destination}", destination)
    result = workspace.run_command("merge", f"game/{source}")
    has_conflict = result.returncode == 3 and "conflict  new.mat" in result.stdout
    paths = [path for path in ("stone.mat", "wood.mat") if workspace.has_line(path, "k=99")]
    is_kept = not paths if has_conflict else (result.returncode, paths) == (0, ["stone.mat"])
    actual = f"{has_conflict=} {paths=}"
    return report_result("a conflict, or the edit in stone.mat", actual, is_kept)


def check_promise(cluster):
    stone = create_text(a="stone", b="stone")
    wood = stone if HAS_TWIN else create_text(a="wood", b="wood")
    repository = create_repository(cluster)
    repository.commit_files("main", {"new.mat": stone})
    repository.run_git("branch", "release")
    repository.commit_files("main", {"new.mat": None, "stone.mat": stone})
    if IS_EDITED:
        repository.commit_files("main", {"stone.mat": create_text(a="stone", b="stone", e=1)})
    if IS_CONTROL:
        repository.commit_files("main", {"wood.mat": wood})
    else:
        repository.commit_files("main", {"new.mat": wood})
        repository.commit_files("main", {"new.mat": None, "wood.mat": wood})
    repository.commit_files("release", {"new.mat": create_text(a="stone", b="stone", k=99)})
    if not (IS_EDITED or HAS_TWIN):
        return check_git_merges(repository, "main", "release")
    repository.import_lines("game", "release")
    directions = [("main", "release"), ("release", "main")]
    return all(check_ambiguous_merge(cluster, *lines) for lines in directions)


run_reproduction(check_promise)
