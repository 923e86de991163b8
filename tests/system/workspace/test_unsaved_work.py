"""Unsaved work that a sync must keep while the state or the rights are incomplete."""

import asyncio
import shutil

import pytest

from operations import open_dev, run_cli
from shelves.helpers import join_project


async def test_a_rebuilt_state_keeps_an_edit_back_to_an_earlier_content(tmp_path):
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
        assert ann.read_files() == {"settings": b"off\n"}
        await ann.run_command("revert", "settings")
        await ann.run_command("sync")
        assert ann.read_files() == {"settings": b"on\n"}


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
