"""Unsaved work that a sync must keep while the state or the rights are incomplete."""

import asyncio
import shutil

import pytest

from backup.test_backup import restore_in_place
from operations import open_dev, run_cli
from shelves.helpers import TEXT, edit_line, join_project


@pytest.mark.parametrize("command", ["revert", "resolve"])
async def test_a_rebuilt_state_keeps_an_edit_back_to_an_earlier_content(tmp_path, command):
    async with open_dev() as cluster:
        ann = await join_project(cluster.nodes[0], tmp_path, "ann")
        for content in (b"off\n", b"on\n"):
            await ann.save_files({"settings": content})
        # The time of a file lags by up to one tick of the kernel's clock.
        await asyncio.sleep(0.05)
        ann.write_files({"settings": b"off\n"})
        shutil.rmtree(ann.root / ".deltastore")
        await ann.run_command("init", "game")
        report = await ann.run_command("sync", expected_status=3)
        assert [file["path"] for file in report["unsaved"]] == ["settings"]
        assert "may only be outdated" in str(report["locks"]["warnings"])
        assert ann.read_files() == {"settings": b"off\n"}
        await ann.run_command(command, "settings")
        await ann.run_command("sync")
        assert ann.read_files() == {"settings": b"on\n"}


@pytest.mark.parametrize("runs_sync", [True, False])
async def test_only_a_named_save_stores_an_old_version_of_a_rebuilt_state(tmp_path, runs_sync):
    async with open_dev() as cluster:
        ann = await join_project(cluster.nodes[0], tmp_path, "ann")
        for content in (b"\0old", b"\0new"):
            await ann.save_files({"wall": content})
        ann.write_files({"wall": b"\0old", "notes": b"1"})
        shutil.rmtree(ann.root / ".deltastore")
        await ann.run_command("init", "game")
        if runs_sync:
            await ann.run_command("sync", expected_status=3)
        report = await ann.run_command("save", "-m", "Notes", expected_status=3)
        assert [file["path"] for file in report["files"]] == ["notes"]
        assert report["outdated"] == ["wall"] and len(await ann.client.get_heads("game/wall")) == 1
        await ann.run_command("save", "-m", "Undo", "wall", expected_status=3)
        await ann.run_command("resolve", "wall")
        bob = await join_project(cluster.nodes[0], tmp_path, "bob")
        assert bob.read_files() == {"wall": b"\0old", "notes": b"1"}


@pytest.mark.parametrize("uses_mv", [True, False])
async def test_a_sync_during_a_denial_keeps_an_unsaved_rename(tmp_path, uses_mv):
    async with open_dev() as cluster:
        admin, ann = cluster.nodes[0].client, await join_project(cluster.nodes[0], tmp_path, "ann")
        await ann.save_files({"drafts/hero": b"hero", "drafts/other": b"other"})
        if uses_mv:
            await ann.run_command("mv", "drafts/hero", "hero")
        else:
            (ann.root / "drafts/hero").rename(ann.root / "hero")
        await run_cli(admin, "access", "deny", "ann", "game/drafts")
        await ann.run_command("sync", expected_status=3)
        await run_cli(admin, "access", "grant", "ann", "--write", "game/drafts")
        await ann.run_command("sync")
        await ann.run_command("save", "-m", "Move")
        assert sorted(ann.read_files()) == ["drafts/other", "hero"]
        assert [head["origin"] for head in await admin.get_heads("game/hero")] == ["rename"]


async def test_shelve_names_an_old_version_of_a_rebuilt_state(tmp_path):
    async with open_dev() as cluster:
        ann = await join_project(cluster.nodes[0], tmp_path, "ann")
        for content in (b"off\n", b"on\n"):
            await ann.save_files({"settings": content})
        ann.write_files({"settings": b"off\n"})
        shutil.rmtree(ann.root / ".deltastore")
        await ann.run_command("init", "game")
        await ann.run_command("sync", expected_status=3)
        report = await ann.run_command("shelve", "-m", "Undo", "settings", expected_status=3)
        assert (report["outdated"], report["files"]) == (["settings"], [])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="that version counts as an undo")
async def test_resolve_merges_across_a_version_that_repeats_its_parent(tmp_path):
    async with open_dev() as cluster:
        bob = await join_project(cluster.nodes[0], tmp_path, "bob")
        await bob.save_files({"level": TEXT})
        ann = await join_project(cluster.nodes[0], tmp_path, "ann")
        head = edit_line(edit_line(TEXT, 2, b"typo"), 8, b"tuned")
        await bob.save_files({"level": head})
        ann.write_files({"level": edit_line(TEXT, 2, b"typo")})
        await ann.run_command("sync", expected_status=3)
        await ann.run_command("resolve", "level")
        await ann.save_files({"level": edit_line(head, 12, b"ann")})
        bob.write_files({"level": edit_line(head, 17, b"bob")})
        await bob.run_command("save", "-m", "Edit", expected_status=3)
        await bob.run_command("resolve", "level")
        assert bob.read_files()["level"] == edit_line(edit_line(head, 12, b"ann"), 17, b"bob")


@pytest.mark.parametrize("is_moved_first", [True, False])
async def test_a_lost_version_survives_a_move_after_the_restore(tmp_path, is_moved_first):
    async with open_dev() as cluster:
        bob = await join_project(cluster.nodes[0], tmp_path, "bob")
        await bob.save_files({"level": TEXT})
        ann = await join_project(cluster.nodes[0], tmp_path, "ann")
        text = edit_line(TEXT, 8, b"kept")
        await bob.save_files({"level": text})
        if not is_moved_first:
            await ann.run_command("sync")
        await run_cli(cluster.nodes[0].client, "backup", "create", tmp_path / "backup")
        for index in (12, 16):
            text = edit_line(text, index, b"lost")
            await bob.save_files({"level": text})
        await restore_in_place(cluster, tmp_path / "backup", "--keep-tokens")
        if not is_moved_first:
            # The lost version then has no parent, and so another file id.
            await ann.save_files({"level": ann.read_files()["level"] + b"ann\n"})
        await ann.run_command("mv", "level", "moved")
        for user in (ann, bob) if is_moved_first else (bob, ann):
            report = await user.run_command("save", "-m", "Save", expected_status=3)
            assert report["changes"] and not report["suspected"]
        report = await ann.run_command("resolve", "level", expected_status=3)
        assert [file["path"] for file in report["refused"]] == ["level"]
