"""The rights that `cherry-pick` needs."""

from operations import create_user, open_dev, run_cli
from shelves.helpers import clone_workspace


async def test_a_pick_needs_no_right_to_read_the_tag_of_its_source(tmp_path):
    async with open_dev() as cluster:
        client = cluster.nodes[0].client
        await client.save_file("game/main/first", b"first")
        stale = await clone_workspace(client, tmp_path / "stale", prefix="game/main")
        await client.save_file("game/main/second", b"second")
        await stale.save_files({"third": b"third"})
        await stale.run_command("tag", "create", "game/1.0")
        await run_cli(client, "branch", "create", "game/main", "game/release", "--tag", "game/1.0")
        await client.save_file("game/release/dlc/new", b"new")
        reply = await client.send_request("GET", "/v1/position?prefix=game/")
        user = await create_user(client, "ann", read=["game/release/dlc"], write=["game/main/dlc"])
        main = await clone_workspace(user, tmp_path / "main", prefix="game/main")
        await main.run_command("cherry-pick", "game/release", str(reply.get_json()["number"]))
        assert main.read_files() == {"dlc/new": b"new"}
