"""Kills at each successive file operation of a migration, each time on a copy of the release's data."""

import itertools
import shutil
import signal
import time

import pytest
from conftest import RELEASE_VERSION, compile_library, is_listening, select_fields
from test_branches_and_backups import QUERIES, save_branches
from test_upgrade import (
    create_files,
    lock_texture,
    save_history,
    upgrade_nodes,
)

pytestmark = pytest.mark.skipif(RELEASE_VERSION != "0.3.1", reason="one release suffices")

SHARD_COUNT = 3


def iterate_kills(directories, first_call=1, step=1):
    """Yield the variables for each kill, with `directories` as they were before the first."""
    library = compile_library("kill_at_call", directories[0].parent)
    for directory in directories:
        shutil.copytree(directory, f"{directory}.released")
    for call_number in itertools.count(first_call, step):
        print(f"call_number={call_number}")
        yield {"LD_PRELOAD": library, "KILL_AT_CALL": str(call_number)}
        for directory in directories:
            shutil.rmtree(directory)
            shutil.copytree(f"{directory}.released", directory)


def has_exited_node(program):
    return any(process.poll() is not None for process in program.processes)


def save_until_killed(program):
    """Return whether a save was acknowledged before a node was killed."""
    deadline_s = time.monotonic() + 180
    for site_index, process in enumerate(program.processes):
        while process.poll() is None and not is_listening(
            program.read_connection(site_index)["url"]
        ):
            assert time.monotonic() < deadline_s
            time.sleep(0.02)
    while not has_exited_node(program):
        assert time.monotonic() < deadline_s
        arguments = ("put", "topology.toml", "later/file", "--new-root", "--idempotency-key=first")
        if program.run_process(*arguments, retry_timeout_s=0).returncode == 0:
            return True
    return False


@pytest.mark.parametrize("shard", range(SHARD_COUNT))
def test_nodes_open_whole_after_a_kill_at_each_operation(release, current, tmp_path, shard):
    save_branches(release)
    lock_texture(release)
    release.run_command("cluster", "status", "--wait", "90")
    expected_replies = [release.run_command(*query) for query in QUERIES]
    release.kill_nodes()
    directories = [tmp_path / name for name in ("cluster", "disk-1", "disk-2")]
    for variables in iterate_kills(directories, 1 + shard, SHARD_COUNT):
        current.spawn_nodes(**variables)
        is_saved = save_until_killed(current)
        statuses = {process.poll() for process in current.processes}
        assert statuses <= {None, -signal.SIGKILL}
        current.kill_nodes()

        current.start_nodes()
        replies = [current.run_command(*query) for query in QUERIES]
        assert select_fields(replies, expected_replies) == expected_replies
        current.run_command("verify")
        if is_saved:
            current.run_command("get", "later/file", "-o", "file")
        current.kill_nodes()
        if statuses == {None}:
            break
    assert int(variables["KILL_AT_CALL"]) > 20


def run_until_killed(program, variables, *arguments, cwd="."):
    """Return whether the command was killed; otherwise it must succeed."""
    result = program.run_process(*arguments, cwd=cwd, environment=variables)
    assert result.returncode in (0, -signal.SIGKILL), result
    return result.returncode != 0


def test_workspace_keeps_its_work_after_a_kill_at_each_operation(release, current, tmp_path):
    save_history(release)
    release.run_command("clone", "game", "other")
    (tmp_path / "other/incoming.txt").write_text("incoming\n")
    release.run_command("save", "-m", "add", cwd="other")
    lock_texture(release)
    (tmp_path / "work/notes.txt").write_text("unsaved\n")
    release.run_command("mv", "art/scène.gz", "art/moved.gz", cwd="work")
    release.run_command("cp", "art/moved.gz", "art/copy.gz", cwd="work")
    released_status = release.run_command("status", cwd="work")
    expected_status = released_status | {"number": 5, "has_later_changes": False}
    upgrade_nodes(release, current)

    for variables in iterate_kills([tmp_path / "work"]):
        is_killed = run_until_killed(current, variables, "sync", cwd="work")
        current.run_command("sync", cwd="work")
        status = current.run_command("status", cwd="work")
        assert select_fields(status, expected_status) == expected_status
        assert (tmp_path / "work/notes.txt").read_text() == "unsaved\n"
        assert (tmp_path / "work/incoming.txt").read_text() == "incoming\n"
        if not is_killed:
            break
    assert int(variables["KILL_AT_CALL"]) > 5

    current.run_command("save", "-m", "after the upgrade", cwd="work")
    current.run_command("sync", cwd="other")
    for name in ("moved", "copy"):
        content = (tmp_path / f"other/art/{name}.gz").read_bytes()
        assert content == create_files(2)["art/scène.gz"]
    versions = current.run_command("log", "game/art/moved.gz")["versions"]
    assert (len(versions), len({version["file_id"] for version in versions})) == (4, 1)


def test_backup_continues_after_a_kill_at_each_operation(release, current, tmp_path):
    release.run_command("put", "topology.toml", "game/released")
    release.run_command("tag", "create", "game/1.0", "--prefix", "game")
    release.run_command("backup", "create", "backup")
    released_count = release.run_command("backup", "verify", "backup")["version_count"]
    upgrade_nodes(release, current)
    current.run_command("put", "cluster/ca.pem", "game/later")
    current.run_command("backup", "create", "complete")
    total_count = current.run_command("backup", "verify", "complete")["version_count"]

    for variables in iterate_kills([tmp_path / "backup"]):
        is_killed = run_until_killed(current, variables, "backup", "create", "backup")
        assert current.run_command("backup", "verify", "backup")["version_count"] >= released_count
        current.run_command("backup", "create", "backup")
        assert current.run_command("backup", "verify", "backup")["version_count"] == total_count
        if not is_killed:
            break
    assert int(variables["KILL_AT_CALL"]) > 5
