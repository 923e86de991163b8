"""Continuing an import that a release began."""

import subprocess

import pytest
from conftest import RELEASE_VERSION

pytestmark = pytest.mark.skipif(
    RELEASE_VERSION != "0.3.0", reason="all releases use the same idempotency keys"
)


def run_git(repository, *arguments):
    command = ["git", "-c", "user.name=a", "-c", "user.email=a@example.invalid", *arguments]
    subprocess.run(command, cwd=repository, check=True)


def commit_file(repository, path):
    (repository / path).parent.mkdir(parents=True, exist_ok=True)
    (repository / path).write_text(path)
    run_git(repository, "init", "--quiet")
    run_git(repository, "add", path)
    run_git(repository, "commit", "-m", path)


def test_import_from_a_url_tells_a_dropped_commit_from_a_nested_import(release, current, tmp_path):
    outer, nested = tmp_path / "outer", tmp_path / "nested"
    arguments = ("import", "git", outer.as_uri())
    commit_file(nested, "tool")
    commit_file(outer, "first")
    release.run_command(*arguments, "kept")
    release.run_command("import", "git", nested.as_uri(), "kept/directory")
    commit_file(outer, "directory/dropped")
    release.run_command(*arguments, "rewritten")
    release.kill_nodes()
    current.start_nodes()
    run_git(outer, "reset", "--hard", "HEAD~")
    commit_file(outer, "second")
    assert current.run_command(*arguments, "kept")["version_count"] == 1
    assert "is no ancestor" in current.run_command(*arguments, "rewritten", status=1)["message"]
