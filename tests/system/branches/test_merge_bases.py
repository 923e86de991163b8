"""`merge` with purged files, and its cost after many crossed merges."""

import pytest

from operations import open_dev, run_cli, send_json
from purge.test_purge import open_intercepting_proxy
from shelves.helpers import clone_workspace


async def test_a_merge_replaces_a_purged_head(tmp_path):
    async with open_dev() as cluster:
        client = cluster.nodes[0].client
        leaked = await client.save_file("game/main/config", b"secret")
        await run_cli(client, "branch", "create", "game/main", "game/dash")
        await client.save_file("game/main/config", b"fixed", [leaked])
        await run_cli(client, "purge", "game/main/config", "--version", leaked["id"], "--yes")
        dash = await clone_workspace(client, tmp_path / "d", prefix="game/dash", expected_status=1)
        await dash.run_command("merge", "game/main")
        await dash.run_command("merge", "--abort")
        assert dash.read_files() == {}
        await dash.run_command("merge", "game/main")
        assert (await dash.save_files({}))["merged_branch"] == "game/main/"
        await dash.run_command("sync")
        assert dash.read_files() == {"config": b"fixed"}
        assert len((await dash.run_command("heads", "config"))["heads"]) == 1


async def test_a_merge_refuses_to_replace_a_file_that_is_not_synced(tmp_path):
    async with open_dev() as cluster:
        client = cluster.nodes[0].client
        dash = await clone_workspace(client, tmp_path / "d", prefix="game/dash")
        first = await client.save_file("game/main/config", b"first")
        await run_cli(client, "branch", "create", "game/main", "game/dash")
        await client.save_file("game/main/config", b"second", [first])
        await dash.run_command("merge", "game/main", expected_status=1)
        assert dash.read_files() == {}


async def save_crossed_merges(client):
    """Save an empty merge into each of three branches, all from the same number."""
    reply = await client.send_request("GET", "/v1/position?prefix=game/")
    number = reply.get_json()["number"]
    for index in range(3):
        merge = {"source": f"game/{(index + 1) % 3}", "destination": f"game/{index}"}
        merge |= {"number": number, "destination_number": number}
        entries = [{"path": f"game/{index}/unused-{number}", "source": "deletion"}]
        (await send_json(client, "POST", "/v1/changes", entries=entries, merge=merge)).get_json(201)


async def test_crossed_merges_cost_linear_bytes(tmp_path):
    async with open_dev() as cluster:
        client, byte_counts = cluster.nodes[0].client, []
        await client.save_file("game/0/file", b"content")
        for index in (1, 2):
            await run_cli(client, "branch", "create", "game/0", f"game/{index}")
        await clone_workspace(client, tmp_path / "d", prefix="game/1")

        async def count_bytes(request):
            body = await request.read()
            reply = await client.send_request(request.method, request.path_qs, body)
            byte_counts[-1] += len(body) + len(reply.body)

        for round_count in (30, 60):
            for _ in range(round_count):
                await save_crossed_merges(client)
            byte_counts.append(0)
            async with open_intercepting_proxy(client, count_bytes) as proxy:
                options = {"cwd": tmp_path / "d", "DELTASTORE_DISCOVER_NODES": "false"}
                await run_cli(proxy, "merge", "game/0", "--dry-run", **options)
        # The second has three times the merges.
        assert byte_counts[1] < 3.3 * byte_counts[0]


async def test_changes_in_a_tag_are_merged_into_its_branch(tmp_path):
    async with open_dev() as cluster:
        client = cluster.nodes[0].client
        await client.save_file("game/main/first", b"1")
        main = await clone_workspace(client, tmp_path / "main", prefix="game/main")
        for name in ("a", "b"):
            await client.save_file(f"game/main/missed-{name}", b"2", message=f"Missed {name}")
            await main.save_files({f"tagged-{name}": b"3"})
        await main.run_command("tag", "create", "game/1.0")
        await run_cli(client, "branch", "create", "game/main", "game/release", "--tag", "game/1.0")
        arguments = ("changes", "game/main", "--unmerged-into", "game/release", "-n", "2")
        changes = (await run_cli(client, *arguments))["changes"]
        assert [change["message"] for change in changes] == ["Missed b", "Missed a"]


@pytest.mark.parametrize("command", ["merge", "cherry-pick"])
async def test_a_refusal_names_the_replacement_of_a_purged_head(tmp_path, command):
    async with open_dev() as cluster:
        client = cluster.nodes[0].client
        leaked = await client.save_file("game/main/config", b"secret")
        await run_cli(client, "branch", "create", "game/main", "game/dash")
        main = await clone_workspace(client, tmp_path / "main", prefix="game/main")
        await main.run_command("rm", "config")
        change_ids = (await main.save_files({"notes": b"removed"}))["changes"]
        await run_cli(client, "purge", "game/main/config", "--version", leaked["id"], "--yes")
        dash = await clone_workspace(client, tmp_path / "d", prefix="game/dash", expected_status=1)
        arguments = (command, "game/main", *change_ids[: command == "cherry-pick"])
        message = (await dash.run_command(*arguments, expected_status=1))["message"]
        remedy = message.split("`")[1].replace("FILE", str(main.root / "notes")).split()
        await run_cli(client, *remedy[1:])
        await dash.run_command("sync")
        await dash.run_command(*arguments, "--on-conflict", "take")
        await dash.save_files({})
        assert dash.read_files() == {"notes": b"removed"}


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="a tag names no deletion")
async def test_a_file_that_a_tagged_workspace_deleted_twice_stays_deleted(tmp_path):
    async with open_dev() as cluster:
        client = cluster.nodes[0].client
        await client.save_file("game/main/first", b"1")
        await run_cli(client, "changes", "game")
        main = await clone_workspace(client, tmp_path / "main", prefix="game/main")
        for name in ("early", "feature"):
            await main.save_files({"temporary": name.encode()})
            await run_cli(client, "branch", "create", "game/main", f"game/{name}")
            await main.run_command("rm", "temporary")
            await main.save_files({})
        await main.run_command("tag", "create", "game/1.0")
        await run_cli(client, "branch", "create", "game/main", "game/release", "--tag", "game/1.0")
        release = await clone_workspace(client, tmp_path / "release", prefix="game/release")
        await release.run_command("merge", "game/feature")
        if "temporary" in release.read_files():
            pytest.fail("the deleted file has returned")
