"""Workspaces with conflict markers, locks or copies of a release since 0.3.0."""

import shutil

import pytest
from conftest import RELEASE_VERSION

pytestmark = pytest.mark.skipif(RELEASE_VERSION < "0.3", reason="it is about that state")


def test_overwritten_markers_of_the_release_keep_the_other_head(release, current, tmp_path):
    def write_text(user, first_line, last_line):
        lines = [first_line, *(f"line {index}" for index in range(40)), last_line]
        (tmp_path / user / "a").write_text("\n".join(lines))

    release.run_command("clone", "game", "ann")
    write_text("ann", "first", "last")
    release.run_command("save", "-m", "add", cwd="ann")
    release.run_command("clone", "game", "bob")
    for user, status in (("ann", 0), ("bob", 3)):
        write_text(user, user, "last")
        release.run_command("save", "-m", user, cwd=user, status=status)
    release.run_command("resolve", "a", cwd="bob", status=3)
    release.kill_nodes()
    current.start_nodes()
    write_text("bob", "bob", "from the editor's buffer")
    report = current.run_command("save", "-m", "again", cwd="bob", status=3)
    assert {head["message"] for head in report["conflicts"][0]["heads"]} == {"ann", "again"}


def test_locks_of_the_release_move_with_a_workspace_but_are_not_copied(release, current, tmp_path):
    release.run_command("clone", "game", "original")
    (tmp_path / "original/a").write_text("saved")
    release.run_command("save", "-m", "add", cwd="original")
    release.run_command("lock", "a", cwd="original")
    (tmp_path / "original/a").write_text("unsaved")
    release.kill_nodes()
    current.start_nodes()
    for arguments, status in ((("revert", "a"), 0), (("save", "-m", "copy"), 3)):
        shutil.copytree(tmp_path / "original", tmp_path / arguments[0])
        current.run_command(*arguments, cwd=arguments[0], status=status)
        assert len(current.run_command("locks", "game")["locks"]) == 1
    (tmp_path / "original").rename(tmp_path / "moved")
    current.run_command("clone", "game", "original")
    assert current.run_command("save", "-m", "edit", cwd="moved")["locks"]["released"] == ["a"]


def test_init_recovers_locks_of_the_release_only_in_their_directory(release, current, tmp_path):
    for name in ("rebuilt", "replaced"):
        release.run_command("clone", "game", name)
        release.run_command("lock", name, cwd=name)
    release.kill_nodes()
    current.start_nodes()
    shutil.rmtree(tmp_path / "rebuilt/.deltastore")
    (tmp_path / "replaced").rename(tmp_path / "moved")
    (tmp_path / "replaced").mkdir()
    for name, expected_paths in (("rebuilt", ["rebuilt"]), ("replaced", [])):
        current.run_command("init", "game", cwd=name)
        current.run_command("sync", cwd=name)
        assert current.run_command("status", cwd=name)["locked"] == expected_paths
    current.run_command("unlock", "replaced", cwd="replaced", status=3)
    current.run_command("unlock", "replaced", cwd="moved")


def test_revert_keeps_an_edited_copy_of_the_release(release, current, tmp_path):
    release.run_command("clone", "game", "ann")
    (tmp_path / "ann/template").write_text("saved")
    for arguments in (("save", "-m", "add"), ("cp", "template", "art/hero"), ("rm", "template")):
        release.run_command(*arguments, cwd="ann")
    (tmp_path / "ann/art/hero").write_text("unsaved")
    release.kill_nodes()
    current.start_nodes()
    current.run_command("revert", "art", cwd="ann")
    assert (tmp_path / "ann/art/hero").read_text() == "unsaved"
    # Only 0.3.0 stores a copy of a deleted file as a rename.
    if RELEASE_VERSION != "0.3.0":
        assert not (tmp_path / "ann/template").exists()
        current.run_command("revert", "template", cwd="ann")
    assert (tmp_path / "ann/template").read_text() == "saved"
    current.run_command("mv", "template", "renamed", cwd="ann")
    (tmp_path / "ann/renamed").write_text("discarded")
    current.run_command("revert", "renamed", cwd="ann")
    assert not (tmp_path / "ann/renamed").exists()


def create_text(**replaced_lines):
    return "".join(replaced_lines.get(f"line_{index}", f"{index}") + "\n" for index in range(200))


def save_texts(release, tmp_path, *texts):
    """Saves each text in the workspace ann. The workspace bob has the first, and then the last."""
    release.run_command("clone", "game", "ann")
    for index, text in enumerate(texts):
        (tmp_path / "ann/a").write_text(text)
        release.run_command("save", "-m", "edit", cwd="ann")
        if index == 0:
            release.run_command("clone", "game", "bob")
    release.run_command("sync", cwd="bob")


@pytest.mark.skipif(RELEASE_VERSION != "0.3.1", reason="only this release has the record")
def test_stale_edit_is_refused_after_a_saved_rename_of_the_release(release, current, tmp_path):
    save_texts(release, tmp_path, create_text(), create_text(line_5="ann"))
    release.run_command("mv", "a", "b", cwd="bob")
    release.run_command("save", "-m", "rename", cwd="bob")
    release.kill_nodes()
    current.start_nodes()
    (tmp_path / "bob/b").write_text(create_text(line_100="bob"))
    assert current.run_command("save", "-m", "stale", cwd="bob", status=3)["files"] == []


@pytest.mark.skipif(RELEASE_VERSION != "0.3.1", reason="only this release has the record")
def test_unsaved_undo_of_the_release_is_no_stale_edit(release, current, tmp_path):
    texts = create_text(), create_text(line_5="bad"), create_text(line_5="bad", line_50="good")
    save_texts(release, tmp_path, *texts)
    release.run_command("undo", "2", cwd="bob")
    release.kill_nodes()
    current.start_nodes()
    assert len(current.run_command("save", "-m", "undo", cwd="bob")["files"]) == 1


def remove_last_update(state_path):
    """Drops the last frame of a state of format 4, as a kill before that update would."""
    state, offsets = state_path.read_bytes(), [8]
    while offsets[-1] < len(state):
        offsets.append(offsets[-1] + 16 + int.from_bytes(state[offsets[-1] :][:4], "little"))
    state_path.write_bytes(state[: offsets[-2]])


def test_pending_save_of_the_release_is_repeated_without_a_duplicate(release, current, tmp_path):
    release.run_command("clone", "game", "ann")
    for name in ("edited", "old"):
        (tmp_path / "ann" / name).write_text(name)
    release.run_command("save", "-m", "add", cwd="ann")
    release.run_command("mv", "old", "new", cwd="ann")
    (tmp_path / "ann/edited").write_text("second")
    saved_files = release.run_command("save", "-m", "pending", cwd="ann")["files"]
    while b"\0pending_save" in (state_path := tmp_path / "ann/.deltastore/state").read_bytes():
        remove_last_update(state_path)
        state = state_path.read_bytes()
        if release.run_command("status", cwd="ann").get("pending_save") == "pending":
            break
        state_path.write_bytes(state)
    release.kill_nodes()
    current.start_nodes()
    assert current.run_command("status", cwd="ann")["pending_save"] == "pending"
    assert current.run_command("save", "-m", "pending", cwd="ann")["files"] == saved_files
    # The state has no file ids, and the history no origins.
    current.run_command("undo", "2", cwd="ann")
    current.run_command("save", "-m", "undo", cwd="ann")
    versions = current.run_command("log", "old", cwd="ann")["versions"]
    assert versions[0]["origin"] == "rename"
    assert len({version["file_id"] for version in versions}) == 1
    assert (tmp_path / "ann/edited").read_text() == "edited"


def test_marked_merge_of_the_release_can_be_decided(release, current, tmp_path):
    save_texts(release, tmp_path, create_text())
    (tmp_path / "ann/a").write_text(create_text(line_5="ann", line_50="other"))
    release.run_command("save", "-m", "ann", cwd="ann")
    (tmp_path / "bob/a").write_text(create_text(line_5="bob"))
    release.run_command("sync", cwd="bob", status=3)
    release.run_command("resolve", "a", cwd="bob", status=3)
    release.kill_nodes()
    current.start_nodes()
    assert current.run_command("save", "-m", "markers", cwd="bob", status=3)["overlapping"] == ["a"]
    (tmp_path / "bob/a").write_text(create_text(line_5="both", line_50="other"))
    # A state of 0.3.0 does not show that the decision is complete, so both heads stay, as in 0.3.1.
    conflict_count = int(RELEASE_VERSION == "0.3.0")
    report = current.run_command("save", "-m", "merge", cwd="bob", status=3 * conflict_count)
    assert len(report["conflicts"]) == conflict_count


@pytest.mark.skipif(RELEASE_VERSION >= "0.4", reason="it records file ids")
def test_first_sync_records_the_file_ids_that_the_release_lacked(release, current, tmp_path):
    names = ("synced", "outdated", "moved")
    release.run_command("clone", "game", "ann")
    for revision in range(3):
        for name in names:
            (tmp_path / "ann" / name).write_text(f"{name} {revision}")
        release.run_command("save", "-m", "edit", cwd="ann")
    release.run_command("clone", "game", "bob")
    release.run_command("mv", "moved", "new", cwd="bob")
    for user in ("ann", "bob"):
        (tmp_path / user / "outdated").write_text(user)
    release.run_command("save", "-m", "edit", cwd="ann")
    release.kill_nodes()
    current.start_nodes()
    logs = [current.run_command("log", name, cwd="ann")["versions"] for name in names]

    def list_recorded_ids():
        directory = tmp_path / "bob/.deltastore"
        paths = [directory / "state", *directory.glob("pages-*")]
        state = b"".join(path.read_bytes() for path in paths)
        return [bytes.fromhex(versions[0]["file_id"]) in state for versions in logs]

    current.run_command("status", cwd="bob")
    assert list_recorded_ids() == [False] * 3
    current.run_command("sync", cwd="bob", status=3)
    assert list_recorded_ids() == [True] * 3
