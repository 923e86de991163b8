"""A number or a time never names a second tree, also after an import or a damaged restore."""

import subprocess
from datetime import UTC, datetime

import pytest

from backup.test_backup import flip_byte
from backup.test_backup_damage import replace_last_numbers
from cluster import build_target, gather_results
from operations import open_dev, run_cli
from trees.test_numbers import get_json

IMPORTED = {"author": "ada", "time": "2001-01-01T00:00:00Z"}
READ_TIME = "2010-01-01T00:00:00Z"


async def get_number(client, prefix="game/", **query):
    return (await get_json(client, "position", prefix=prefix, **query))["number"]


async def list_paths(client, **query):
    return [file["path"] for file in (await get_json(client, "list", **query))["files"]]


async def test_import_into_an_empty_depot_keeps_the_number_of_a_time():
    async with open_dev() as cluster:
        admin = cluster.nodes[0].client
        assert await get_number(admin, at=READ_TIME) == 0
        await admin.save_file("game/a", b"imported", **IMPORTED)
        assert await get_number(admin) == 1
        for node in cluster.nodes:
            assert await get_number(node.client, at=READ_TIME) == 0
        assert await get_number(admin, at="2010-01-02T00:00:00Z") == 1


def create_repository(path):
    git = ["git", "-C", path, "-c", "user.name=a", "-c", "user.email=a@example.invalid"]
    (path / "a").write_text("text")
    for arguments in (["init"], ["add", "a"], ["commit", "-m", "a", "--date", IMPORTED["time"]]):
        subprocess.run([*git, *arguments], check=True)


async def test_import_stops_before_it_loses_its_times(tmp_path):
    create_repository(tmp_path)
    async with open_dev() as cluster:
        admin, command = cluster.nodes[0].client, ["import", "git", tmp_path]
        assert await get_number(cluster.nodes[-1].client, at=READ_TIME) == 0
        error = await run_cli(admin, *command, "game", expected_status=3)
        assert "--accept-later-times" in error["message"]
        assert await list_paths(admin) == []
        assert await get_number(admin, "other/", at="2000-01-01T00:00:00Z") == 0
        assert (await run_cli(admin, *command, "other"))["warnings"] == []
        assert await get_number(admin, "other/", at=IMPORTED["time"]) == 1
        (warning,) = (await run_cli(admin, *command, "game", "--accept-later-times"))["warnings"]
        assert "change_count=1 got later times" in warning["message"]
        assert (await get_number(admin, at=READ_TIME), await get_number(admin)) == (0, 1)
        assert (await run_cli(admin, *command, "game"))["version_count"] == 0


async def test_import_keeps_its_times_and_an_earlier_listing_of_all_depots():
    async with open_dev() as cluster:
        admin = cluster.nodes[0].client
        await admin.save_file("old/a", b"imported", **IMPORTED)
        assert await list_paths(admin, at=READ_TIME) == ["old/a"]
        await admin.save_file("game/a", b"imported", **IMPORTED)
        assert await get_number(admin) == 1
        for node in cluster.nodes:
            assert await list_paths(node.client, at=READ_TIME) == ["old/a"]
            assert await list_paths(node.client, prefix="game/", at=READ_TIME) == ["game/a"]
        assert await list_paths(admin, at="2010-01-02T00:00:00Z") == ["game/a", "old/a"]


async def test_reads_of_other_absent_depots_keep_the_times_of_an_import():
    async with open_dev() as cluster:
        admin = cluster.nodes[0].client
        prefixes = [f"depot{index}/" for index in range(600)]
        await gather_results(get_number(admin, prefix, at=READ_TIME) for prefix in prefixes)
        for prefix in (f"game{index}/" for index in range(20)):
            await admin.save_file(f"{prefix}a", b"imported", **IMPORTED)
            assert await get_number(admin, prefix, at="2002-01-01T00:00:00Z") == 1


@pytest.mark.parametrize("has_last_numbers", [True, False])
@pytest.mark.parametrize("lost_record", ["change", "last change", "log entry"])
async def test_damaged_restore_gives_no_number_or_time_to_another_tree(
    tmp_path, lost_record, has_last_numbers
):
    async with open_dev() as source, open_dev() as target:
        admin, restored = source.nodes[0].client, target.nodes[0].client
        await admin.save_file("art/a", b"intact")
        versions, times = {}, {}
        for number in (1, 2, 3, 4):
            versions[number] = await admin.save_file(f"game/{number}", b"x", message=f"m{number}m")
            times[number] = datetime.now(UTC).isoformat()
            assert await get_number(admin, at=times[number]) == number
        await run_cli(admin, "backup", "create", tmp_path)
        lost_number = 4 if lost_record == "last change" else 2
        marker = f"m{lost_number}m".encode()
        if lost_record == "log entry":
            marker = bytes.fromhex(versions[lost_number]["change"])
        flip_byte(tmp_path, marker, "catalog-*.log")
        if not has_last_numbers:
            replace_last_numbers(tmp_path, None)
        await run_cli(restored, "backup", "restore", tmp_path, "--allow-damage", expected_status=1)

        kept = [
            number for number in versions if number != lost_number or lost_record == "log entry"
        ]
        await run_cli(restored, "clone", "game", tmp_path / "clone")
        assert sorted(int(path.name) for path in (tmp_path / "clone").glob("[!.]*")) == kept
        await restored.save_file("game/5", b"later")
        last_number = await get_number(restored)
        for client in (node.client for node in target.nodes):
            for number in range(lost_number, 5):
                for resource, query in [
                    ("position", {"change": number}),
                    ("position", {"at": times[number]}),
                    ("tree", {"number": number}),
                    ("diff", {"from": number, "to": last_number}),
                ]:
                    reply = await client.send_request(
                        "GET", build_target(resource, prefix="game/", **query)
                    )
                    reply.check_error(404, "not_found")
                    assert "damaged backup" in reply.get_json(404)["message"]
            assert await get_number(client, change=lost_number - 1) == lost_number - 1
            assert await get_number(client, "art/", at=times[4]) == 1

        changes = (await get_json(restored, "changes", prefix="game/"))["changes"]
        expected_ids = [versions[number]["change"] for number in reversed(kept)]
        assert [change["id"] for change in changes[1:]] == expected_ids
        assert not any(lost_number <= change["number"] <= 4 for change in changes)
        for query, expected in [
            ({"before": 5}, changes[1 - lost_number :]),
            ({"after": lost_number, "oldest_first": "true"}, changes[-lost_number::-1]),
            ({"since": times[4]}, changes[: 1 - lost_number]),
        ]:
            page = await get_json(restored, "changes", prefix="game/", **query)
            assert page["changes"] == expected, query


async def test_damaged_restore_reserves_the_numbers_that_its_changes_got_later(tmp_path):
    async with open_dev(sites=4) as source, open_dev() as target:
        admin, restored = source.nodes[0].client, target.nodes[0].client
        await admin.save_file("game/1", b"x")
        assert await get_number(admin) == 1
        # Two of four sites store a change, and cannot number it.
        source.kill_nodes(source.nodes[2:])
        for number in (2, 3, 4):
            await admin.save_file(f"game/{number}", b"x", message=f"m{number}m")
        await run_cli(admin, "backup", "create", tmp_path, expected_status=1)
        flip_byte(tmp_path, b"m2m", "catalog-*.log")
        await run_cli(restored, "backup", "restore", tmp_path, "--allow-damage", expected_status=1)
        assert await get_number(restored) == 6
        for number in (2, 3, 4):
            target_path = build_target("tree", prefix="game/", number=number)
            (await restored.send_request("GET", target_path)).check_error(404, "not_found")
