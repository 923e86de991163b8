"""Helpers of the scripts in this directory. DELTASTORE_VERBOSE=1 prints every command."""

import os
import sys
import traceback

from harness import Cluster, write_file

IS_CONTROL = "--control" in sys.argv


class User:
    def __init__(self, cluster, name, depot="game"):
        self.cluster, self.depot = cluster, depot
        self.token = cluster.create_token(name, read=[""], write=[""])
        self.root = cluster.clone_workspace(depot, f"{depot}-{name}", token=self.token)

    def run_command(self, *arguments, expected=None):
        result = self.cluster.run_cli(*arguments, cwd=self.root, token=self.token, timeout_s=30)
        description = (
            f"{self.root.name}: {arguments} -> {result.returncode}\n{result.stdout}{result.stderr}"
        )
        if os.environ.get("DELTASTORE_VERBOSE") and arguments[0] not in ("get", "heads"):
            print(description)
        assert expected in (None, result.returncode), description
        return result

    def write_text(self, path, text):
        write_file(self.root / path, text)

    def read_text(self, path):
        return (self.root / path).read_text()

    def save_text(self, path, text, expected=0):
        self.write_text(path, text)
        return self.run_command("save", "-m", "edit", expected=expected)


def create_users(cluster, files, names=("ann", "bob"), depot="game"):
    root = cluster.root / f"{depot}-initial"
    for path, text in files.items():
        write_file(root / path, text)
    for arguments in (["init", depot], ["save", "-m", "initial"]):
        result = cluster.run_cli(*arguments, cwd=root)
        assert result.returncode == 0, result.stderr
    return [User(cluster, name, depot) for name in names]


def run_reproduction(has_bug):
    """Exits with 1 if has_bug(cluster) is true, with 0 if it is false, and with 2 if it raises."""
    try:
        with Cluster() as cluster:
            exit_status = int(bool(has_bug(cluster)))
    except Exception:
        traceback.print_exc()
        exit_status = 2
    sys.exit(exit_status)
