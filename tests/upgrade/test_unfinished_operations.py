"""Workspaces in which a release has left an unsaved merge or a save of unknown outcome."""

import signal

import pytest
from conftest import RELEASE_VERSION

pytestmark = pytest.mark.skipif(RELEASE_VERSION != "0.4.0", reason="it is about that state")


def test_unsaved_merge_and_pending_save_of_the_release_are_completed(release, current, tmp_path):
    release.run_command("clone", "game/main", "main")
    (tmp_path / "main/a").write_text("first")
    release.run_command("save", "-m", "add", cwd="main")
    names = ("unsaved", "aborted")
    for name in names:
        release.run_command("branch", "create", "game/main", f"game/{name}")
        release.run_command("clone", f"game/{name}", name)
    (tmp_path / "main/a").write_text("second")
    release.run_command("save", "-m", "edit", cwd="main")
    for name in names:
        release.run_command("merge", "game/main", cwd=name)
    (tmp_path / "main/a").write_text("third")
    for process in release.processes[1:]:
        process.send_signal(signal.SIGSTOP)
    release.run_command("save", "-m", "pending", cwd="main", status=4, retry_timeout_s=3)
    release.kill_nodes()
    current.start_nodes()

    assert current.run_command("status", cwd="main")["pending_save"] == "pending"
    current.run_command("save", "-m", "pending", cwd="main")
    versions = current.run_command("log", "a", cwd="main")["versions"]
    assert [version["message"] for version in versions] == ["pending", "edit", "add"]
    report = current.run_command("save", "-m", "merge", cwd="unsaved")
    assert report["merged_branch"] == "game/main/"
    current.run_command("merge", "--abort", cwd="aborted")
    texts = [(tmp_path / name / "a").read_text() for name in names]
    assert texts == ["second", "first"]
