"""Unsaved work that a sync must keep while the state or the rights are incomplete."""

import asyncio
import shutil

import pytest

from operations import open_dev, run_cli
from shelves.helpers import join_project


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
