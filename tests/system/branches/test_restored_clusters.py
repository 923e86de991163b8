"""`merge` and its save after `backup restore` has lost later changes."""

import pytest

from operations import open_dev, run_cli, send_json
from shelves.helpers import Workspace, clone_workspace


@pytest.mark.parametrize("later_save_count", [0, 1, 2])
async def test_save_refuses_a_merge_into_a_lost_tree(tmp_path, later_save_count):
    async with open_dev() as source, open_dev() as target:
        client, restored = source.nodes[0].client, target.nodes[0].client
        await client.save_file("game/main/first", b"1")
        await run_cli(client, "branch", "create", "game/main", "port/main")
        port = await clone_workspace(client, tmp_path / "port", prefix="port/main")
        await client.save_file("game/main/picked", b"2")
        await client.save_file("game/main/merged", b"3")
        await run_cli(client, "backup", "create", tmp_path / "backup")
        await client.save_file("port/main/picked", b"2")
        await port.run_command("merge", "game/main")
        await run_cli(restored, "backup", "restore", tmp_path / "backup")
        for index in range(later_save_count):
            await restored.save_file(f"port/notes{index}", b"unrelated")

        port = Workspace(restored, port.root)
        reply = await port.run_command("save", "-m", "Merge", expected_status=3)
        assert "a restore has lost" in str(reply)
        await port.run_command("merge", "--abort")
        await port.run_command("merge", "game/main")
        await port.save_files({})
        assert port.read_files() == {"first": b"1", "picked": b"2", "merged": b"3"}


@pytest.mark.parametrize("is_tag", [False, True])
async def test_copied_branch_has_no_source_that_a_restore_has_replaced(tmp_path, is_tag):
    """A backup reads the depots one after another, so it can have a branch without its source."""
    async with open_dev() as source, open_dev() as target:
        client, restored = source.nodes[0].client, target.nodes[0].client
        await client.save_file("game/main/first", b"1")
        await run_cli(client, "backup", "create", tmp_path / "backup")
        await run_cli(restored, "backup", "restore", tmp_path / "backup")
        for name, cluster_client in (("lost", client), ("new", restored)):
            await cluster_client.save_file(f"game/main/{name}", b"2")
            await run_cli(cluster_client, "tag", "create", "game/1.0", "--prefix", "game/main")
        options = ["--tag", "game/1.0"] if is_tag else []
        await run_cli(client, "branch", "create", "game/main", "port/main", *options)
        copy = (await run_cli(client, "heads", "port/main/first"))["heads"][0]
        entry = {"path": copy["path"], "attributes": copy["attributes"]}
        entry["source"] = {"copy": copy["copied_from"]}
        reply = await send_json(
            restored, "POST", "/v1/changes", entries=[entry], message=copy["message"]
        )
        reply.get_json(201)

        main = await clone_workspace(restored, tmp_path / "main", prefix="game/main")
        reply = await main.run_command("merge", "port/main", expected_status=3)
        assert "no common ancestor" in str(reply)
