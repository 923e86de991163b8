"""Disk faults in the contents that release 0.3.0 has stored."""

import json
import shutil
import time
from random import Random

import pytest
from conftest import RELEASE_VERSION, compile_library, send_get

pytestmark = pytest.mark.skipif(RELEASE_VERSION != "0.3.0", reason="all releases store these alike")


def wait_for_scrub(program):
    deadline_s = time.monotonic() + 90
    while json.loads(send_get(program, "/v1/status")[1])["last_scrub_time"] is None:
        assert time.monotonic() < deadline_s, "node a1 has not finished a scrub"
        time.sleep(0.05)


def save_large_files(release, contents):
    """Return the files of node a1 that hold contents, after stopping the nodes."""
    wait_for_scrub(release)  # The next one is a day later.
    for index, content in enumerate(contents):
        (release.directory / "input").write_bytes(content)
        release.run_command("put", "input", f"game/{index}")
        release.run_command("cluster", "status", "--wait", "90")
    release.kill_nodes()
    return sorted((release.directory / "cluster/a1").rglob("content-*.large"))


def start_with_slow_reads(program):
    program.start_nodes(LD_PRELOAD=compile_library("slow_reads", program.directory))


def test_range_has_no_bytes_of_another_content_before_the_first_scrub(release, current):
    contents = [Random(seed).randbytes(20 << 20) for seed in range(2)]
    first_file, second_file = save_large_files(release, contents)
    shutil.copyfile(second_file, first_file)
    start_with_slow_reads(current)
    assert send_get(current, "/v1/files/game/0", Range="bytes=0-999") == (206, contents[0][:1000])


def test_range_of_a_damaged_file_on_a_slow_disk_is_served(release, current):
    content = Random(0).randbytes(20 << 20)
    (path,) = save_large_files(release, [content])
    with path.open("r+b") as file:
        file.seek(19 << 20)
        file.write(b"damage")
    start_with_slow_reads(current)
    assert send_get(current, "/v1/files/game/0", Range="bytes=0-999") == (206, content[:1000])
