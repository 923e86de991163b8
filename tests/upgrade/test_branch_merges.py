"""Merges of the branches that a release has stored as copies."""

import pytest
from conftest import RELEASE_VERSION
from test_upgrade import upgrade_nodes

pytestmark = pytest.mark.skipif(RELEASE_VERSION < "0.3", reason="it has no branches")


def save_text(program, workspace, name, text):
    (program.directory / workspace / name).write_text(text)
    program.run_command("save", "-m", text, cwd=workspace)


def test_released_branch_of_a_tag_gets_only_the_missing_changes(release, current, tmp_path):
    release.run_command("clone", "game/main", "main")
    for name in ("fix", "missed", "feature"):
        save_text(release, "main", name, "old")
    release.run_command("branch", "create", "game/main", "lines/feature")
    for prefix, workspace in (("game/main", "colleague"), ("lines/feature", "feature")):
        release.run_command("clone", prefix, workspace)
    release.run_command("sync", cwd="main")
    save_text(release, "colleague", "missed", "new")
    save_text(release, "main", "fix", "new")
    save_text(release, "feature", "feature", "new")
    release.run_command("tag", "create", "game/1.0", cwd="main")
    release.run_command("branch", "create", "game/main", "game/release", "--tag", "game/1.0")
    upgrade_nodes(release, current)

    current.run_command("clone", "game/release", "release")
    for source, missed in (("lines/feature", "old"), ("game/main", "new")):
        current.run_command("merge", source, cwd="release")
        current.run_command("save", "-m", "merge", cwd="release")
        texts = [(tmp_path / "release" / name).read_text() for name in ("fix", "feature", "missed")]
        assert texts == ["new", "new", missed]


@pytest.mark.skipif(RELEASE_VERSION < "0.4", reason="it has no merges")
@pytest.mark.parametrize("prefix", ["game/release", "lines/release"])
@pytest.mark.parametrize("is_saved", [False, True])
def test_released_merge_is_the_base_of_the_next(release, current, tmp_path, prefix, is_saved):
    release.run_command("clone", "game/main", "main")
    save_text(release, "main", "undone", "old")
    release.run_command("branch", "create", "game/main", prefix)
    release.run_command("clone", prefix, "release")
    for name in ("undone", "kept"):
        save_text(release, "main", name, "new")
    release.run_command("merge", "game/main", cwd="release")
    if is_saved:
        release.run_command("save", "-m", "merge", cwd="release")
    save_text(release, "main", "undone", "old")
    upgrade_nodes(release, current)

    if not is_saved:
        assert current.run_command("save", "-m", "merge", cwd="release")["merged_branch"]
    current.run_command("merge", "game/main", cwd="release")
    texts = [(tmp_path / "release" / name).read_text() for name in ("undone", "kept")]
    assert texts == ["old", "new"]
