"""`merge` after `backup restore --allow-damage`."""

from backup.test_backup import flip_byte
from operations import open_dev, run_cli
from shelves.helpers import clone_workspace


async def test_branches_merge_after_a_restore_that_loses_a_merged_number(tmp_path):
    async with open_dev() as source, open_dev() as target:
        admin, restored = source.nodes[0].client, target.nodes[0].client
        backup = tmp_path / "backup"
        await admin.save_file("game/main/first", b"1")
        await run_cli(admin, "branch", "create", "game/main", "game/dash")
        await admin.save_file("game/notes", b"unrelated", message="damaged record")
        dash = await clone_workspace(admin, tmp_path / "dash", prefix="game/dash")
        await admin.save_file("game/main/merged", b"2")
        await dash.run_command("merge", "game/main")
        await dash.save_files({})
        await admin.save_file("game/main/unmerged", b"3")
        await run_cli(admin, "backup", "create", backup)
        flip_byte(backup, b"damaged record", "catalog-*.log")
        await run_cli(restored, "backup", "restore", backup, "--allow-damage", expected_status=1)

        dash = await clone_workspace(restored, tmp_path / "restored", prefix="game/dash")
        await dash.run_command("merge", "game/main")
        assert dash.read_files() == {"first": b"1", "merged": b"2", "unmerged": b"3"}
