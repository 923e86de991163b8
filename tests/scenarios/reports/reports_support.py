"""Shared steps of the reproductions that use two branches of one depot."""

import sys
import traceback

import harness

IS_CONTROL = "--control" in sys.argv


def run_checked(cluster, *arguments, cwd=None, token=None):
    """Runs a command of the set-up, which must exit with 0."""
    result = cluster.run_cli(*arguments, cwd=cwd, token=token)
    assert result.returncode == 0, (
        f"{arguments} exited with {result.returncode}: {result.stdout}{result.stderr}"
    )
    return result


def save_files(cluster, workspace, files, token=None):
    for path, content in files.items():
        harness.write_file(workspace / path, content)
    return run_checked(cluster, "save", "-m", "Edit", "--trust-parents", cwd=workspace, token=token)


def create_workspace(cluster):
    workspace = cluster.root / "main"
    workspace.mkdir()
    run_checked(cluster, "init", "game/main", cwd=workspace)
    return workspace


def create_branches(cluster, files, directories=()):
    """Saves `files` and the empty `directories` in game/main. Returns workspaces of it and of its branch game/dev."""
    main = create_workspace(cluster)
    for directory in directories:
        (main / directory).mkdir(parents=True)
    save_files(cluster, main, files)
    run_checked(cluster, "branch", "create", "game/main", "game/dev")
    return main, cluster.clone_workspace("game/dev", "dev")


def run_reproduction(check_promise):
    """Exits with 0 if `check_promise(cluster)` is true, with 1 if it is false, and with 2 if it raises."""
    try:
        with harness.Cluster() as cluster:
            is_kept = check_promise(cluster)
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print("the promise holds" if is_kept else "BUG")
    sys.exit(0 if is_kept else 1)
