"""Shelved versions in a backup."""

from operations import open_dev, run_cli
from shelves.helpers import join_project


async def test_get_reads_the_versions_of_a_deleted_shelf_by_their_paths(tmp_path):
    async with open_dev() as cluster:
        admin, backup = cluster.nodes[0].client, tmp_path / "backup"
        ann = await join_project(cluster.nodes[0], tmp_path, "ann")
        ann.write_files({"a": b"game/a", "b": b"game/b"})
        name = await ann.shelve_files()
        files = (await run_cli(admin, "shelf", "show", name))["files"]
        await ann.run_command("shelf", "delete", name)
        await run_cli(admin, "backup", "create", backup)
    assert len(files) == 2
    for file in files:
        output_path = tmp_path / file["id"]
        options = ("--version", file["id"], "-o", output_path)
        await run_cli(None, "backup", "get", backup, "game/other", *options, expected_status=1)
        await run_cli(None, "backup", "get", backup, file["path"], *options)
        assert output_path.read_bytes() == file["path"].encode()
