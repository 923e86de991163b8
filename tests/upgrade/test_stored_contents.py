"""Disk faults in the contents that release 0.3.0 has stored."""

import json
import shutil
import time
from random import Random

import pytest
from conftest import RELEASE_VERSION, send_get

pytestmark = pytest.mark.skipif(RELEASE_VERSION != "0.3.0", reason="all releases store these alike")


def wait_for_scrub(program):
    deadline_s = time.monotonic() + 90
    while json.loads(send_get(program, "/v1/status")[1])["last_scrub_time"] is None:
        assert time.monotonic() < deadline_s, "node a1 has not finished a scrub"
        time.sleep(0.05)


def test_range_has_no_bytes_of_another_content_before_the_first_scrub(release, current, tmp_path):
    contents = [Random(seed).randbytes(20 << 20) for seed in range(2)]
    wait_for_scrub(release)  # The next one is a day later.
    for index, content in enumerate(contents):
        (tmp_path / "input").write_bytes(content)
        release.run_command("put", "input", f"game/{index}")
        release.run_command("cluster", "status", "--wait", "90")
    release.kill_nodes()
    first_file, second_file = sorted((tmp_path / "cluster/a1").rglob("content-*.large"))
    shutil.copyfile(second_file, first_file)
    current.start_nodes()
    assert send_get(current, "/v1/files/game/0", Range="bytes=0-999") == (206, contents[0][:1000])
