"""A workspace keeps the bytes that a restore or a power cut would otherwise lose."""

import asyncio
import os

import pytest

from backup.test_restore_history import erase_nodes
from cluster import find_binary
from operations import open_dev, run_cli


@pytest.mark.parametrize("cause", ["no_lock", "stopped_site"])
async def test_rm_keeps_the_only_copy_of_a_version_that_a_restore_lost(tmp_path, cause):
    workspace, backup = tmp_path / "workspace", tmp_path / "backup"
    async with open_dev(sites=3) as cluster:
        admin = cluster.nodes[0].client
        for path in ("game/lost", "game/stored"):
            await admin.save_file(path, b"first\n")
        await run_cli(admin, "clone", "game", workspace)
        await run_cli(admin, "backup", "create", backup)
        (workspace / "lost").write_text("saved after the backup\n")
        await run_cli(admin, "save", "-m", "edit", cwd=workspace)
        await erase_nodes(cluster, cluster.nodes)
        await run_cli(admin, "backup", "restore", backup)
        await cluster.wait_until_converged()
        if cause == "stopped_site":
            cluster.kill_nodes(cluster.sites[2])
        command = ["rm", "--no-lock"] if cause == "no_lock" else ["rm"]
        await run_cli(admin, *command, "lost", cwd=workspace, expected_status=1)
        assert (workspace / "lost").read_text() == "saved after the backup\n"
        await run_cli(admin, *command, "stored", cwd=workspace)
        await run_cli(admin, *command, "lost", "--force", cwd=workspace)
        assert [path.name for path in workspace.iterdir()] == [".deltastore"]


async def test_save_flushes_its_files_and_their_directories(tmp_path):
    workspace, trace = tmp_path / "workspace", tmp_path / "trace"
    async with open_dev() as cluster:
        client = cluster.nodes[0].client
        for path in ("game/art/edited", "game/code/deleted", "game/code/other"):
            await client.save_file(path, b"first")
        await run_cli(client, "clone", "game", workspace)
        (workspace / "art/edited").write_text("second")
        (workspace / "code/deleted").unlink()
        wrapper = ["strace", "-fqqy", "-o", trace, "-e", "trace=fsync,fdatasync"]
        variables = {"DELTASTORE_URL": client.url, "DELTASTORE_TOKEN": client.token}
        process = await asyncio.create_subprocess_exec(
            *wrapper, find_binary(), "save", "-m", "edit", cwd=workspace, env=os.environ | variables
        )
        assert await process.wait() == 0
    for path in ("art/edited", "art", "code"):
        assert f"/workspace/{path}>" in trace.read_text()
