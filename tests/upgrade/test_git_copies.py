"""A force push over a commit with copies, whose idempotency key release 0.3.0 may have concealed."""

import subprocess

import pytest
from conftest import RELEASE_VERSION

pytestmark = pytest.mark.skipif(RELEASE_VERSION != "0.3.0", reason="it is about that release's ids")


@pytest.mark.parametrize("text", ["of the renamed file", "of no earlier file"])
def test_import_from_a_url_refuses_a_dropped_commit_with_copies(release, current, tmp_path, text):
    repository = tmp_path / "repository"
    arguments = ("import", "git", repository.as_uri(), "game")

    def run_git(*arguments):
        command = ["git", "-c", "user.name=a", "-c", "user.email=a@example.invalid", *arguments]
        subprocess.run(command, cwd=repository, check=True)

    def commit_files(line, *paths):
        for path in paths:
            (repository / path).write_text(f"a line {line}\n" * 500)
        run_git("add", "--all")
        run_git("commit", "-m", "add")

    (repository / "directory").mkdir(parents=True)
    run_git("init", "--quiet")
    commit_files("of the renamed file", "old")
    run_git("mv", "old", "new")
    run_git("commit", "-m", "rename")
    commit_files(text, "directory/a", "directory/b")
    release.run_command(*arguments)
    release.kill_nodes()
    current.start_nodes()
    run_git("reset", "--hard", "HEAD~")
    commit_files("after the force push", "second")
    assert "is no ancestor" in current.run_command(*arguments, status=1)["message"]
