"""A shelf passes the rules for paths and sizes, like a save."""

from operations import open_dev, run_cli
from shelves.helpers import join_project, list_shelf_names


async def test_rules_refuse_a_rename_and_an_upload_but_no_retry(tmp_path):
    async with open_dev() as cluster:
        admin = cluster.nodes[0].client
        ann = await join_project(cluster.nodes[0], tmp_path, "ann")
        await ann.save_files({"hero.png": b"hero"})
        shelve_large = ("PUT", "game/hero.png", bytes(2000))
        (await ann.client.send_save(*shelve_large, "first", shelve="true")).get_json(201)
        rules = ("--path-pattern", r"\.png$", "--size-max", "1000")
        await run_cli(admin, "policy", "set", "game", *rules)
        (await ann.client.send_save(*shelve_large, "first", shelve="true")).get_json(201)
        refusal = (await ann.client.send_save(*shelve_large, "second", shelve="true")).get_json(403)
        assert "size_max=" in refusal["message"]
        await ann.run_command("mv", "hero.png", "hero.mov")
        refusal = await ann.run_command("shelve", "-m", "Rename", expected_status=1)
        assert "path_pattern=" in str(refusal)
        assert len(await list_shelf_names(ann.client)) == 1
