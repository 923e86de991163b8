"""Workspaces after a restore, while the look-up of a lost version fails or is denied."""

from contextlib import asynccontextmanager

import pytest

from backup.test_backup import restore_in_place
from operations import create_user, open_dev, run_cli
from shelves.helpers import clone_workspace

LOST_FILES = {"level": b"saved after the backup", "secret/plan": b"plan"}


@asynccontextmanager
async def open_restored_workspace(directory, has_denial, site_count=2):
    """Yield a cluster, and a workspace whose saves of `LOST_FILES` its restore has lost."""
    async with open_dev(sites=site_count) as cluster:
        admin = cluster.nodes[0].client
        client = await create_user(admin, "kim", write=["game"])
        workspace = await clone_workspace(client, directory / "workspace", prefix="game/main")
        await workspace.save_files({"level": b"first"})
        await run_cli(admin, "branch", "create", "game/main", "game/dev")
        await workspace.run_command("sync")
        if has_denial:
            await run_cli(admin, "access", "deny", "kim", "game/main/secret")
        await run_cli(admin, "backup", "create", directory / "backup")
        if has_denial:
            await run_cli(admin, "access", "grant", "kim", "--write", "game/main/secret")
        for path, content in LOST_FILES.items():
            await workspace.save_files({path: content})
        await restore_in_place(cluster, directory / "backup", "--keep-tokens")
        await cluster.wait_until_converged()
        yield cluster, workspace


@pytest.mark.parametrize("has_denial", [False, True])
async def test_switch_keeps_a_save_that_no_site_confirms(tmp_path, has_denial):
    async with open_restored_workspace(tmp_path, has_denial, 3) as (cluster, workspace):
        if not has_denial:
            cluster.kill_nodes(cluster.nodes[2:])
        await workspace.run_command("switch", "game/dev", expected_status=3 if has_denial else 1)
        assert workspace.read_files() == LOST_FILES


async def test_save_finds_a_readable_lost_file_behind_a_denied_one(tmp_path):
    async with open_restored_workspace(tmp_path, has_denial=True) as (_, workspace):
        report = await workspace.run_command("save", "-m", "Again", "level")
        assert [file["path"] for file in report["files"]] == ["level"]


async def test_rm_retains_a_hidden_file(tmp_path):
    async with open_restored_workspace(tmp_path, has_denial=True) as (_, workspace):
        await workspace.run_command("sync", expected_status=3)
        await workspace.run_command("rm", "secret/plan")
        (copy,) = workspace.root.glob(".deltastore/removed/*/secret/plan")
        report = await workspace.run_command("save", "-m", "Again", "level")
        assert copy.read_bytes() == b"plan" and str(copy) in str(report["locks"]["warnings"])


async def test_switch_retains_a_hidden_file_after_later_saves(tmp_path):
    async with open_restored_workspace(tmp_path, has_denial=True) as (_, workspace):
        await workspace.run_command("save", "-m", "Again", "level")
        await workspace.run_command("sync", expected_status=3)
        report = await workspace.run_command("switch", "game/dev")
        (copy,) = workspace.root.glob(".deltastore/removed/*/secret/plan")
        assert str(copy.parents[1]) in str(report["locks"]["warnings"])
        await workspace.run_command("sync")
        assert copy.read_bytes() == b"plan" and workspace.read_files() == {"level": b"first"}


async def test_a_rename_from_a_denied_path_hides_no_lost_save(tmp_path):
    async with open_restored_workspace(tmp_path, has_denial=True) as (_, workspace):
        await workspace.run_command("mv", "secret/plan", "plan")
        report = await workspace.run_command("save", "-m", "Again", "level")
        assert [file["path"] for file in report["files"]] == ["level"]
