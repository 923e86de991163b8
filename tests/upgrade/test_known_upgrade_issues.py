"""Expected failures with data of release 0.3.0. Only the last assertion of each may fail."""

import subprocess
from contextlib import contextmanager
from pathlib import Path
from random import Random

import pytest
from conftest import RELEASE_VERSION, send_get
from test_stored_contents import wait_for_scrub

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


@expect_failure("the hash and the diagnosis after a failed checksum report no progress")
def test_range_of_a_damaged_file_on_a_slow_disk_fails_over(request, current, tmp_path):
    content, library = Random(0).randbytes(20 << 20), tmp_path / "slow_reads.so"
    source = Path(__file__).with_name("slow_reads.c")
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source], check=True)
    with open_setup(request) as release:
        wait_for_scrub(release)  # The next one is a day later.
        (tmp_path / "input").write_bytes(content)
        release.run_command("put", "input", "game/movie")
        release.run_command("cluster", "status", "--wait", "90")
        release.kill_nodes()
        (path,) = (tmp_path / "cluster/a1").rglob("content-*.large")
        with path.open("r+b") as file:
            file.seek(19 << 20)
            file.write(b"damage")
        current.start_nodes(LD_PRELOAD=str(library))
        status, body = send_get(current, "/v1/files/game/movie", Range="bytes=0-999")
        assert status == 503 or body == content[:1000], (status, body)
    assert status == 206, body
