"""Inherited files in purges, backups and restores."""

from pathlib import Path

import pytest

from backup.test_backup import restore_in_place
from backup.test_backup_damage import flip_bit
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


@pytest.mark.parametrize("damaged_record", ["change", "log entry"])
async def test_branches_after_a_damaged_record_keep_their_sources_and_saves(
    tmp_path: Path, damaged_record: str
) -> None:
    backup = tmp_path / "backup"
    async with open_dev() as cluster:
        admin = cluster.nodes[0].client

        async def save_edit(path: str, content: bytes) -> dict[str, str]:
            version = await admin.save_file(path, content, await admin.get_heads(path))
            await run_cli(admin, "changes", "game")
            return version

        await save_edit("game/main/file", b"1")
        note = await save_edit("game/docs/note", b"2")
        for content in (b"3", b"4", b"5"):
            await save_edit("game/main/file", content)
        for name, number in (("before", "1"), ("older", "4"), ("newest", "5")):
            await run_cli(
                admin, "branch", "create", "game/main", f"game/{name}", "--change", number
            )
        edit = await save_edit("game/newest/file", b"edit")
        await run_cli(admin, "branch", "create", "game/newest", "game/nested")
        await save_edit("game/newest/file", b"later edit")
        leak = await save_edit("game/older/file", b"secret")
        await run_cli(admin, "branch", "create", "game/main", "game/last", "--change", "4")
        names = ["main", "before", "older", "newest", "nested", "last"]
        expected = [await admin.list_head_ids(f"game/{name}/") for name in names]
        await run_cli(admin, "backup", "create", backup)
        await run_cli(admin, "purge", "game/older/file", "--version", leak["id"], "--yes")
        (log,) = backup.glob("catalog-*.log")
        # The record of a change begins with its id, which the entry that numbers it repeats.
        data, change_id = log.read_bytes(), bytes.fromhex(note["change"])
        flip_bit(log, (data.index if damaged_record == "change" else data.rindex)(change_id))
        output = tmp_path / "extracted"
        await run_cli(
            None, "backup", "get", backup, edit["path"], "--version", edit["id"], "-o", output
        )
        assert output.read_bytes() == b"edit"

        await restore_in_place(cluster, backup, "--allow-damage", expected_status=1)
        assert [await admin.list_head_ids(f"game/{name}/") for name in names] == expected
        (await admin.read_file("game/older/file")).check_error(410, "purged")
        assert (await admin.read_file("game/nested/file")).body == b"edit"
        await run_cli(
            admin, "clone", "game/main", tmp_path / "main", "--change", "4", expected_status=1
        )
        await run_cli(admin, "clone", "game/main", tmp_path / "main")
        await run_cli(admin, "merge", "game/nested", cwd=tmp_path / "main")
        assert (tmp_path / "main/file").read_bytes() == b"edit"

        # A backup of the restored branches is an ordinary one.
        await run_cli(admin, "backup", "create", tmp_path / "second")
        await restore_in_place(cluster, tmp_path / "second")
        assert [await admin.list_head_ids(f"game/{name}/") for name in names] == expected
