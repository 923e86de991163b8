"""The branches, tags, locks, tokens and backups of a release, after an upgrade or a restore."""

import pytest
from conftest import RELEASE_VERSION, Program, create_topology, select_fields
from test_upgrade import (
    check_files,
    check_history,
    create_files,
    lock_texture,
    save_files,
    save_history,
    upgrade_nodes,
)

pytestmark = pytest.mark.skipif(RELEASE_VERSION < "0.3", reason="it has no backups")

QUERIES = [
    ("tag", "list"),
    ("locks", "game"),
    ("changes", "game"),
    ("changes", "lines"),
    ("ls", "lines", "--deleted"),
    ("log", "lines/tagged/art/wall.raw"),
    ("log", "lines/edited/notes.txt"),
    ("log", "lines/nested/art/floor.raw"),
]


def save_branches(program):
    """Branch across depots and inside one, edit a branch, and return the times of `game`."""
    times = save_history(program)
    program.run_command("branch", "create", "game", "lines/tagged", "--tag", "build-0")
    program.run_command("branch", "create", "game", "lines/edited", "--change", "2")
    program.run_command("clone", "lines/edited", "edited")
    (program.directory / "edited/notes.txt").write_text("branch\n")
    program.run_command("mv", "art/wall.raw", "art/floor.raw", cwd="edited")
    program.run_command("rm", "art/scène.gz", cwd="edited")
    program.run_command("save", "-m", "edit the branch", cwd="edited")
    program.run_command("branch", "create", "lines/edited", "lines/nested")
    return times


def check_branches(program, name, expected_replies, **connection):
    replies = [program.run_command(*query, **connection) for query in QUERIES]
    assert select_fields(replies, expected_replies) == expected_replies
    program.run_command("clone", "lines", name, **connection)
    root = program.directory / name
    check_files(root / "tagged", 0)
    for branch in (root / "edited", root / "nested"):
        assert (branch / "notes.txt").read_text() == "branch\n"
        assert [path.name for path in (branch / "art").iterdir()] == ["floor.raw"]
        is_equal = (branch / "art/floor.raw").read_bytes() == create_files(1)["art/wall.raw"]
        assert is_equal, f"{branch} has another art/floor.raw"


def test_released_branches_open_whole_and_continue(release, current, tmp_path):
    save_branches(release)
    expected_replies = [release.run_command(*query) for query in QUERIES]
    [head] = release.run_command("heads", "lines/edited/notes.txt")["heads"]
    upgrade_nodes(release, current)

    current.run_command("verify")
    for site_index in range(3):
        site = current.read_connection(site_index)
        check_branches(current, f"clone-{site_index}", expected_replies, **site)
    (tmp_path / "edited/notes.txt").write_text("after the upgrade\n")
    current.run_command("save", "-m", "after the upgrade", cwd="edited")
    [saved] = current.run_command("heads", "lines/edited/notes.txt")["heads"]
    assert saved["parents"] == [head["id"]]
    repeated = current.run_command("branch", "create", "lines/edited", "lines/nested")
    # From 0.4.0, a branch within a depot is a numbered entry of its log.
    expected_number = None if RELEASE_VERSION < "0.4" else 4
    assert (repeated["change"], repeated["copied_count"]) == (expected_number, 0)
    current.run_command("clone", "lines/tagged", "tagged")
    current.run_command("cherry-pick", "game", "2", cwd="tagged")
    check_files(tmp_path / "tagged", 1)
    current.run_command("save", "-m", "pick", cwd="tagged")
    current.run_command("branch", "create", "lines/tagged", "lines/later")
    current.run_command("clone", "lines/later", "later")
    check_files(tmp_path / "later", 1)


def test_released_backup_restores_whole_into_a_new_cluster(release, current, tmp_path_factory):
    times = save_branches(release)
    lock_texture(release)
    expected_replies = [release.run_command(*query) for query in QUERIES]
    backup = release.directory / "backup"
    release.run_command("backup", "create", backup)
    release.kill_nodes()

    restored = Program(current.binary, tmp_path_factory.mktemp("restored"))
    (restored.directory / "topology.toml").write_text(create_topology(restored.directory))
    restored.run_command("cluster", "init", "topology.toml")
    try:
        restored.start_nodes()
        restored.run_command("login", **restored.read_connection())
        restored.run_command("backup", "verify", backup)
        restored.run_command("backup", "restore", backup)
        restored.run_command("verify")
        check_branches(restored, "lines", expected_replies)
        check_history(restored, "game", times)
    finally:
        restored.kill_nodes()


def test_released_backup_continues_after_the_upgrade(release, current, tmp_path):
    save_history(release)
    release.run_command("backup", "create", "backup")
    upgrade_nodes(release, current)
    save_files(current, 3)
    current.run_command("backup", "create", "backup")
    current.run_command("backup", "verify", "backup")
    for name in create_files(0):
        newest, *_, oldest = current.run_command("log", f"game/{name}")["versions"]
        for edit_count, version in ((0, oldest), (3, newest)):
            output = tmp_path / version["id"]
            arguments = ("backup", f"game/{name}", "--version", version["id"], "-o", output)
            current.run_command("backup", "get", *arguments)
            is_equal = output.read_bytes() == create_files(edit_count)[name]
            assert is_equal, f"{name} does not have edit_count={edit_count}"
