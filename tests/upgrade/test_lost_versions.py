"""A release's workspace after a restore that has lost one of its versions."""

import shutil
import tomllib

import pytest
from conftest import RELEASE_VERSION, run_scenario

ONLY_0_3_0 = pytest.mark.skipif(RELEASE_VERSION != "0.3.0", reason="one release suffices")


@ONLY_0_3_0
def test_rm_keeps_the_only_copy_of_a_lost_version():
    run_scenario("upgraded_workspace_removes_lost_version")


@ONLY_0_3_0
def test_status_names_a_lost_version_after_a_partial_sync():
    run_scenario("upgraded_workspace_removes_lost_version", "--status")


@ONLY_0_3_0
def test_lost_version_is_kept_and_named_after_the_release_has_synced():
    run_scenario("upgraded_workspace_removes_lost_version", "--sync", "--status")


@pytest.mark.skipif(RELEASE_VERSION != "0.3.1", reason="one release records lost undos")
def test_pending_lost_undo_becomes_unsaved_work(release, current, tmp_path):
    (tmp_path / "author").mkdir()
    release.run_command("init", "game", cwd="author")
    (tmp_path / "author/a").write_text("first\n")
    release.run_command("save", "-m", "first", cwd="author")
    release.run_command("clone", "game", "undoer")
    release.run_command("backup", "create", "backup")
    (tmp_path / "author/a").write_text("first\nundone\n")
    release.run_command("save", "-m", "edit", cwd="author")
    for arguments in (["sync"], ["undo", "2"], ["save", "-m", "undo"]):
        release.run_command(*arguments, cwd="undoer")
    release.kill_nodes()
    for config_path in tmp_path.glob("cluster/*/node.toml"):
        data_directory = (
            config_path.parent / tomllib.loads(config_path.read_text())["data_directory"]
        )
        shutil.rmtree(data_directory)
        data_directory.mkdir()
    for disk in tmp_path.glob("disk-*"):
        shutil.rmtree(disk)
        disk.mkdir()
        (disk / "deltastore.label").touch()
    release.start_nodes()
    release.run_command("backup", "restore", "backup", "--keep-tokens")
    for workspace in ("author", "undoer"):
        release.run_command("sync", cwd=workspace, status=3)
    release.kill_nodes()
    current.start_nodes()
    assert [file["path"] for file in current.run_command("status", cwd="undoer")["files"]] == ["a"]
    current.run_command("save", "-m", "again", cwd="author")
    current.run_command("sync", cwd="undoer", status=3)
    assert (tmp_path / "undoer/a").read_text() == "first\n"
