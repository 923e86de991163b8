"""`merge` after `backup restore --allow-damage`."""

import pytest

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


@pytest.mark.parametrize("release_prefix", ["game/release", "other/release"])
@pytest.mark.parametrize("damaged_depots", [["game"], ["other"], ["game", "game"]])
async def test_merge_keeps_its_base_after_damaged_restores(
    tmp_path, release_prefix, damaged_depots
):
    async with open_dev() as source, open_dev() as first, open_dev() as second:
        client = source.nodes[0].client
        await client.save_file("game/main/first", b"1")
        await run_cli(client, "branch", "create", "game/main", release_prefix)
        for index, depot in reversed(list(enumerate(damaged_depots))):
            await client.save_file(f"{depot}/notes{index}", b"", message=f"damaged record {index}")
        main = await clone_workspace(client, tmp_path / "main", prefix="game/main")
        release = await clone_workspace(client, tmp_path / "release", prefix=release_prefix)
        for files in ({"kept": b"2"}, {"first": b"undone", "undone": b"3"}):
            await main.save_files(files)
            await release.run_command("merge", "game/main")
            await release.save_files({})
        await main.run_command("rm", "undone")
        await main.save_files({"first": b"1"})
        for index, target in zip(range(len(damaged_depots)), (first, second), strict=False):
            backup = tmp_path / f"backup{index}"
            await run_cli(client, "backup", "create", backup)
            flip_byte(backup, f"damaged record {index}".encode(), "catalog-*.log")
            client = target.nodes[0].client
            await run_cli(client, "backup", "restore", backup, "--allow-damage", expected_status=1)

        for prefixes in (["game/main", release_prefix], [release_prefix, "game/main"]):
            directory = tmp_path / f"restored-{prefixes[1].replace('/', '-')}"
            workspace = await clone_workspace(client, directory, prefix=prefixes[1])
            await workspace.run_command("merge", prefixes[0])
            assert workspace.read_files() == {"first": b"1", "kept": b"2"}
            await workspace.save_files({})


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="its source is uncertain")
async def test_merge_between_two_lost_log_entries_keeps_its_base(tmp_path):
    async with open_dev() as source, open_dev() as target:
        client, restored = source.nodes[0].client, target.nodes[0].client
        backup, change_ids = tmp_path / "backup", []

        async def save_unrelated_file(name):
            # A position numbers the earlier changes, so this one gets a log entry of its own.
            await client.send_request("GET", "/v1/position?prefix=game/")
            change_ids.append((await client.save_file(f"game/{name}", b"unrelated"))["change"])
            await client.send_request("GET", "/v1/position?prefix=game/")

        await client.save_file("game/main/first", b"1")
        await run_cli(client, "branch", "create", "game/main", "game/release")
        main = await clone_workspace(client, tmp_path / "main", prefix="game/main")
        release = await clone_workspace(client, tmp_path / "release", prefix="game/release")
        await save_unrelated_file("before")
        await main.save_files({"undone": b"2"})
        await release.run_command("merge", "game/main")
        await release.save_files({})
        await save_unrelated_file("after")
        await main.run_command("rm", "undone")
        await main.save_files({})
        await run_cli(client, "backup", "create", backup)
        for change_id in change_ids:
            flip_byte(backup, bytes.fromhex(change_id), "catalog-*.log")
        await run_cli(restored, "backup", "restore", backup, "--allow-damage", expected_status=1)

        release = await clone_workspace(restored, tmp_path / "restored", prefix="game/release")
        await release.run_command("merge", "game/main")
        if "undone" in release.read_files():
            pytest.fail("the merge omits the deletion")
