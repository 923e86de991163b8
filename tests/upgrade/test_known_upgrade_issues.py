"""Expected failures with data of release 0.3.0. Only the last assertion of each may fail."""

import subprocess
from contextlib import contextmanager

import pytest
from conftest import RELEASE_VERSION, send_get

pytestmark = pytest.mark.skipif(RELEASE_VERSION != "0.3.0", reason="one release shows these bugs")


def expect_failure(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@contextmanager
def open_setup(request):
    """Yield the fixture `release`. An AssertionError in it or in the block becomes a RuntimeError."""
    try:
        yield request.getfixturevalue("release")
    except AssertionError as error:
        raise RuntimeError(f"the set-up failed: {error}") from error


@expect_failure("without git_prefix, such a commit looks like that of a nested import")
def test_import_from_a_url_refuses_a_dropped_commit_of_one_subdirectory(request, current, tmp_path):
    repository = tmp_path / "repository"
    (repository / "directory").mkdir(parents=True)

    def run_git(*arguments):
        command = ["git", "-c", "user.name=a", "-c", "user.email=a@example.invalid", *arguments]
        subprocess.run(command, cwd=repository, check=True)

    def commit_file(path):
        (repository / path).write_text(path)
        run_git("add", path)
        run_git("commit", "-m", path)

    arguments = ("import", "git", repository.as_uri(), "game")
    with open_setup(request) as release:
        run_git("init", "-b", "main")
        commit_file("first")
        commit_file("directory/dropped")
        release.run_command(*arguments)
        release.kill_nodes()
        current.start_nodes()
        run_git("reset", "--hard", "HEAD~")
        commit_file("second")
        result = current.run_process(*arguments)
        status, _ = send_get(current, "/v1/files/game/directory/dropped")
    assert (result.returncode, status) != (0, 200), result
