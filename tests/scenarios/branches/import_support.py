"""A git repository for the reproductions of bugs in merges of imported lines."""

import os
import subprocess

import harness
from branches_support import Workspace, report_result


class Repository:
    def __init__(self, cluster, name="repository"):
        self.cluster, self.root = cluster, cluster.root / name
        self.root.mkdir()
        self.run_git("init", "-b", "main")

    def run_git(self, *arguments, check=True, date=None):
        identity = ["-c", "user.name=user", "-c", "user.email=user@example.com"]
        environment = os.environ | ({"GIT_AUTHOR_DATE": date} if date else {})
        return subprocess.run(
            ["git", *identity, *arguments],
            cwd=self.root,
            check=check,
            capture_output=True,
            text=True,
            env=environment,
        )

    def commit_files(self, branch, files, date=None):
        """Commits `files` on `branch`. The content `None` deletes a file."""
        self.run_git("checkout", branch, check=False)
        for path, content in files.items():
            if content is None:
                (self.root / path).unlink()
            else:
                harness.write_file(self.root / path, content)
        self.run_git("add", "-A")
        self.run_git("commit", "--allow-empty", "-m", f"Change {sorted(files)}", date=date)

    def merge_branch(self, source, destination):
        self.run_git("checkout", destination)
        self.run_git("merge", "--no-ff", "-m", f"Merge {source}", source)

    def import_lines(self, depot, *branches):
        """Imports main to `depot`/main, and each of `branches` beside it."""
        self.run_git("checkout", "main")
        options = [part for name in branches for part in ("--branch", f"{name}={depot}/{name}")]
        result = self.cluster.run_cli("import", "git", self.root, f"{depot}/main", *options)
        print(f"import -> {result.returncode} {(result.stdout + result.stderr).strip()}")
        assert result.returncode == 0, "the import has failed"


def create_repository(cluster, *branches):
    """Returns a repository whose `branches` start at the only commit of main."""
    repository = Repository(cluster)
    repository.commit_files("main", {"base.txt": "base\n"})
    for name in branches:
        repository.run_git("branch", name)
    return repository


def check_merges(workspace, sources, expected):
    """Returns whether merging `sources` stores the tree `expected`."""
    statuses = {workspace.merge_branch(source) for source in sources}
    clone = Workspace.create_clone(workspace.cluster, workspace.prefix, f"{workspace.root.name}-2")
    actual = harness.read_tree(clone.root)
    return report_result(expected, f"{statuses=} {actual}", (statuses, actual) == ({0}, expected))


def check_git_merges(repository, destination, *sources, depot="game"):
    """Imports the lines, and returns whether merging `sources` into `destination` stores git's tree."""
    repository.import_lines(depot, *sorted({destination, *sources} - {"main"}))
    repository.run_git("checkout", "--detach", destination)
    for source in sources:
        repository.merge_branch(source, "HEAD")
    prefix = f"{depot}/{destination}"
    workspace = Workspace.create_clone(repository.cluster, prefix, f"{depot}-{destination}")
    prefixes = [f"{depot}/{source}" for source in sources]
    return check_merges(workspace, prefixes, harness.read_tree(repository.root))
