"""`cluster upgrade` from a release, across the change of the peer protocol."""

import os
import subprocess
from concurrent.futures import ThreadPoolExecutor
from threading import Event

import pytest
from conftest import RELEASE_VERSION, Program

pytestmark = pytest.mark.skipif(RELEASE_VERSION < "0.4", reason="it has no `cluster upgrade`")


def test_no_save_fails_or_is_lost_with_the_default_retries(release, current, tmp_path):
    release.kill_nodes()
    link = tmp_path / "deltastore"
    link.symlink_to(release.binary)
    nodes = Program(str(link), tmp_path)
    nodes.processes = release.processes
    nodes.start_nodes()
    contents, has_saved, is_upgraded = {}, Event(), Event()

    def save_files(site_index):
        name, connection = f"work{site_index}", release.read_connection(site_index)
        release.run_command("clone", "game", name, **connection)
        remaining_count = 2
        while remaining_count > 0:
            remaining_count -= is_upgraded.is_set()
            path, content = f"{site_index}-{len(contents)}", os.urandom(1000 << (4 * site_index))
            # Another thread's child would inherit a descriptor of this process until its `exec`,
            # and `save` would skip the file as open for writing.
            command = ["dd", f"of={tmp_path / name / path}", "status=none"]
            subprocess.run(command, input=content, check=True)
            release.run_command("save", "-m", path, cwd=name, **connection)
            contents[path] = content
            has_saved.set()

    with ThreadPoolExecutor() as pool:
        loads = [pool.submit(save_files, site_index) for site_index in range(3)]
        try:
            assert has_saved.wait(60)
            link.unlink()
            link.symlink_to(current.binary)
            assert len(release.run_command("cluster", "upgrade")["nodes"]) == 3
        finally:
            is_upgraded.set()
        for load in loads:
            load.result()
    for process in nodes.processes:
        assert os.path.samefile(f"/proc/{process.pid}/exe", current.binary)
    current.run_command("cluster", "status", "--wait", "90")
    for site_index in range(3):
        name = f"clone{site_index}"
        current.run_command("clone", "game", name, **current.read_connection(site_index))
        assert {path: (tmp_path / name / path).read_bytes() for path in contents} == contents
