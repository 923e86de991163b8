"""Expected failures of workspaces whose versions a restore has lost."""

import pytest

from operations import open_dev, run_cli, save_change
from test_restore_history import erase_nodes

pytestmark = pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="the parents of a lost version are unknown"
)


async def test_sync_keeps_a_lost_change_of_case(tmp_path):
    backup, workspace = tmp_path / "backup", tmp_path / "workspace"
    async with open_dev() as cluster:
        admin = cluster.nodes[0].client
        await save_change(admin, {"game/hero": b"1", "game/art/wall": b"2"})
        await run_cli(admin, "clone", "game", workspace)
        await run_cli(admin, "backup", "create", backup)
        for path in ("hero", "art"):
            await run_cli(admin, "mv", path, path.title(), cwd=workspace)
        await run_cli(admin, "save", "-m", "rename", cwd=workspace)
        await erase_nodes(cluster, cluster.nodes)
        await run_cli(admin, "backup", "restore", backup)
        await run_cli(admin, "sync", cwd=workspace, expected_status=3)
        if not all((workspace / path).exists() for path in ("Hero", "Art/wall")):
            pytest.fail("sync has undone the change of case")


async def test_sync_keeps_a_lost_deletion_after_several_lost_edits(tmp_path):
    backup, workspace = tmp_path / "backup", tmp_path / "workspace"
    async with open_dev() as cluster:
        admin = cluster.nodes[0].client
        await admin.save_file("game/a", b"first")
        await run_cli(admin, "clone", "game", workspace)
        await run_cli(admin, "backup", "create", backup)
        for index in range(4):
            (workspace / "a").write_text(str(index))
            await run_cli(admin, "save", "-m", "edit", cwd=workspace)
        await run_cli(admin, "rm", "a", cwd=workspace)
        await run_cli(admin, "save", "-m", "deletion", cwd=workspace)
        await erase_nodes(cluster, cluster.nodes)
        await run_cli(admin, "backup", "restore", backup)
        await run_cli(admin, "sync", cwd=workspace, expected_status=3)
        if (workspace / "a").exists():
            pytest.fail("sync has written the deleted file")
