"""Inherited files in purges, backups and restores."""

from pathlib import Path

from operations import open_dev, run_cli

PATHS = [f"game/{branch}/{name}" for branch in ("main", "r1", "r2") for name in ("edited", "leak")]


async def test_branches_of_branches_are_purged_backed_up_and_restored(tmp_path: Path) -> None:
    backup = tmp_path / "backup"
    async with open_dev(sites=2) as source, open_dev(sites=2, nodes=3) as target:
        admin, restored = source.nodes[0].client, target.nodes[0].client
        await admin.save_file("game/main/edited", b"main")
        leak = await admin.save_file("game/main/leak", b"secret")
        for origin, name in (("main", "r1"), ("r1", "r2")):
            await run_cli(admin, "branch", "create", f"game/{origin}", f"game/{name}")
            path = f"game/{name}/edited"
            await admin.save_file(path, name.encode(), await admin.get_heads(path))
        preview = await run_cli(admin, "purge", "game/r1/leak", "--yes")
        assert [version["path"] for version in preview["versions"]] == PATHS[1::2]
        assert preview["versions"][0]["id"] == leak["id"]
        queries = [("changes", "game"), ("branch", "list"), *(("log", path) for path in PATHS)]
        expected = [await run_cli(admin, *query) for query in queries]

        await run_cli(admin, "backup", "create", backup)
        assert (await run_cli(None, "backup", "verify", backup))["damaged_versions"] == []
        await run_cli(restored, "backup", "restore", backup)
        for site in target.sites:
            client = site[-1].client
            assert [await run_cli(client, *query) for query in queries] == expected
            (await client.read_file("game/r2/leak")).check_error(410, "purged")
            assert (await client.read_file("game/r2/edited")).body == b"r2"
        assert (await run_cli(restored, "verify"))["failures"] == []
