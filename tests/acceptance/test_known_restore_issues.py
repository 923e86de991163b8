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


async def test_resolve_keeps_an_undo_after_two_workspaces_saved_lost_versions(tmp_path):
    backup, earlier, later = tmp_path / "backup", tmp_path / "earlier", tmp_path / "later"
    contents = {earlier: b"1\nundone\n2\n3\n4\n5\n", later: b"1\n2\n3\n4\nedited\n"}
    async with open_dev() as cluster:
        admin = cluster.nodes[0].client
        await admin.save_file("game/a.txt", b"1\n2\n3\n4\n5\n")
        await run_cli(admin, "backup", "create", backup)
        for workspace in contents:
            await run_cli(admin, "clone", "game", workspace)
        for workspace, content in contents.items():
            await run_cli(admin, "sync", cwd=workspace)
            (workspace / "a.txt").write_bytes(content)
            await run_cli(admin, "save", "-m", "edit", "--trust-parents", cwd=workspace)
        await erase_nodes(cluster, cluster.nodes)
        await run_cli(admin, "backup", "restore", backup)
        for workspace in contents:
            await run_cli(admin, "sync", cwd=workspace, expected_status=3)
        await run_cli(admin, "save", "-m", "again", cwd=earlier)
        await run_cli(admin, "save", "-m", "again", cwd=later, expected_status=3)
        await run_cli(admin, "resolve", "a.txt", cwd=later)
        if b"undone" in (await admin.read_file("game/a.txt")).body:
            pytest.fail("resolve has saved the removed line")
