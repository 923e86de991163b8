"""Expected failures with data of release 0.3.0. Only the last assertion of each may fail."""

import http.client
import json
import shutil
import ssl
import subprocess
import time
from contextlib import closing, contextmanager
from random import Random
from urllib.parse import urlsplit

import pytest
from conftest import RELEASE_VERSION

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


def send_get(program, target, **headers):
    """Return the status and the body of node a1's reply."""
    options = program.read_connection()
    context = ssl.create_default_context(cafile=options["ca_file"])
    address = urlsplit(options["url"]).netloc
    with closing(http.client.HTTPSConnection(address, timeout=60, context=context)) as connection:
        headers["Authorization"] = f"Bearer {options['token']}"
        connection.request("GET", target, headers=headers)
        response = connection.getresponse()
        return response.status, response.read()


def wait_for_scrub(program):
    deadline_s = time.monotonic() + 90
    while json.loads(send_get(program, "/v1/status")[1])["last_scrub_time"] is None:
        assert time.monotonic() < deadline_s, "node a1 has not finished a scrub"
        time.sleep(0.05)


@expect_failure("a large file of the release has no trailer until the next scrub")
def test_range_has_no_bytes_of_another_content_before_the_first_scrub(request, current, tmp_path):
    contents = [Random(seed).randbytes(20 << 20) for seed in range(2)]
    with open_setup(request) as release:
        wait_for_scrub(release)  # The next one is a day later.
        for index, content in enumerate(contents):
            (tmp_path / "input").write_bytes(content)
            release.run_command("put", "input", f"game/{index}")
            release.run_command("cluster", "status", "--wait", "90")
        release.kill_nodes()
        first_file, second_file = sorted((tmp_path / "cluster/a1").rglob("content-*.large"))
        shutil.copyfile(second_file, first_file)
        current.start_nodes()
        status, body = send_get(current, "/v1/files/game/0", Range="bytes=0-999")
        assert status == 206, body
    assert body == contents[0][:1000]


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
