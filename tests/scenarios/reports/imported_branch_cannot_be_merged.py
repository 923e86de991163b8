"""`merge` brings all unmerged changes of a related branch, and `import git --branch` imports one "as a branch".

Trigger: a git repository with an open feature branch is imported. `merge` answers that the two have "no common
ancestor", in both directions, and the manual does not name that limit. The control makes the same branch
with `branch create` after the import.
"""

import subprocess

import harness
from reports_support import IS_CONTROL, run_checked, run_reproduction, save_files


def run_git(repository, *arguments):
    identity = ["-c", "user.name=user", "-c", "user.email=user@example.com"]
    subprocess.run(["git", *identity, *arguments], cwd=repository, check=True, capture_output=True)


def commit_file(repository, path):
    harness.write_file(repository / path, f"content of {path}\n")
    run_git(repository, "add", "-A")
    run_git(repository, "commit", "-m", f"Add {path}")


def check_promise(cluster):
    repository = cluster.root / "repository"
    repository.mkdir()
    run_git(repository, "init", "-b", "main")
    commit_file(repository, "base.txt")
    run_git(repository, "checkout", "-b", "feature")
    commit_file(repository, "feature.txt")
    run_git(repository, "checkout", "main")
    commit_file(repository, "fix.txt")
    if IS_CONTROL:
        run_checked(cluster, "import", "git", repository, "game/main")
        run_checked(cluster, "branch", "create", "game/main", "game/feature", "--change", "1")
        save_files(
            cluster,
            cluster.clone_workspace("game/feature", "author"),
            {"feature.txt": "content of feature.txt\n"},
        )
    else:
        run_checked(
            cluster, "import", "git", repository, "game/main", "--branch", "feature=game/feature"
        )

    expected, is_kept = ["base.txt", "feature.txt", "fix.txt"], True
    for source, destination in (("feature", "main"), ("main", "feature")):
        workspace = cluster.clone_workspace(f"game/{destination}", destination)
        result = cluster.run_cli("merge", f"game/{source}", cwd=workspace)
        actual = sorted(harness.read_tree(workspace))
        print(
            f"{source} into {destination}: expected status=0 files={expected}; "
            f"actual status={result.returncode} files={actual} {result.stderr.strip()}"
        )
        is_kept &= result.returncode == 0 and actual == expected
    return is_kept


run_reproduction(check_promise)
