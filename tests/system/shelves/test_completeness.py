"""A shelf is applied whole, or the command says what is missing."""

import pytest

from backup.test_backup import flip_byte, restore_in_place
from operations import open_dev, run_cli
from shelves.helpers import TEXT, clone_workspace, edit_line, join_project


async def start_project(cluster, directory, contents):
    ann = await join_project(cluster.nodes[0], directory, "ann")
    await ann.save_files(contents)
    return ann, await join_project(cluster.nodes[0], directory, "bob")


async def test_unshelve_keeps_an_emptied_directory(tmp_path):
    async with open_dev() as cluster:
        ann, bob = await start_project(cluster, tmp_path, {"exports/old": b"1"})
        (ann.root / "exports/old").unlink()
        await bob.run_command("unshelve", await ann.shelve_files())
        assert (bob.root / "exports").is_dir()
        assert await bob.list_unsaved_changes() == await ann.list_unsaved_changes()


@pytest.mark.parametrize("pattern", [b"*.cache\n", b"baked/\n"])
async def test_an_unshelved_file_is_not_ignored_until_it_is_removed(tmp_path, pattern):
    async with open_dev() as cluster:
        ann, bob = await start_project(cluster, tmp_path, {"level": b"1"})
        ann.write_files({"baked/light.cache": b"shelved"})
        name = await ann.shelve_files()
        await bob.save_files({".deltastoreignore": pattern})
        await bob.run_command("unshelve", name)
        await bob.run_command("sync", "--exact")
        assert "baked/light.cache" not in bob.read_files()
        bob.write_files({"baked/light.cache": b"built"})
        assert await bob.list_unsaved_changes() == []
        (bob.root / "baked/light.cache").unlink()
        await bob.run_command("unshelve", name)
        report = await bob.run_command("save", "-m", "Apply the shelf")
        assert [file["path"] for file in report["files"]] == ["baked/light.cache"]


async def test_another_content_at_an_unshelved_path_stays_ignored(tmp_path):
    async with open_dev() as cluster:
        ann, bob = await start_project(cluster, tmp_path, {"level": b"1"})
        ann.write_files({"local.env": b"example"})
        await bob.save_files({".deltastoreignore": b"*.env\n"})
        await bob.run_command("unshelve", await ann.shelve_files())
        bob.write_files({"local.env": b"private", "draft": b"draft"})
        await bob.run_command("mv", "draft", "draft.env")
        assert await bob.list_unsaved_changes() == []
        await bob.run_command("sync", "--exact")
        assert bob.read_files()["local.env"] == b"private" and "draft.env" in bob.read_files()


@pytest.mark.parametrize("pattern", [b"*.cache\n", b"baked/\n"])
@pytest.mark.parametrize("remedy", ["name", "revert", "exact"])
async def test_save_refuses_an_edited_unshelved_file_that_is_ignored(tmp_path, pattern, remedy):
    path = "baked/light.cache"
    async with open_dev() as cluster:
        ann, bob = await start_project(cluster, tmp_path, {"level": b"1"})
        ann.write_files({path: b"shelved"})
        await bob.save_files({".deltastoreignore": pattern})
        await bob.run_command("unshelve", await ann.shelve_files())
        bob.write_files({path: b"edited", "level": b"2"})
        for command in ("save", "shelve"):
            report = await bob.run_command(command, "-m", "Apply", expected_status=3)
            assert ([file["path"] for file in report["refused"]], report["files"]) == ([path], [])
        if remedy != "name":
            await bob.run_command(
                *{"revert": ["revert", path], "exact": ["sync", "--exact"]}[remedy]
            )
            bob.write_files({"level": b"2"})
        named = [path] * (remedy == "name")
        report = await bob.run_command("save", "-m", "Apply", ".", *named)
        assert [file["path"] for file in report["files"]] == [*named, "level"]
        assert bob.read_files()[path] == b"edited"


async def test_exact_sync_removes_a_file_that_only_its_shelf_did_not_ignore(tmp_path):
    async with open_dev() as cluster:
        ann, bob = await start_project(cluster, tmp_path, {".deltastoreignore": b"*.dll\n"})
        ann.write_files({".deltastoreignore": b"*.dll\n!a.dll\n", "a.dll": b"unreviewed"})
        await bob.run_command("sync", "--shelf", await ann.shelve_files())
        bob.write_files({"built.dll": b"built"})
        await bob.run_command("sync", "--exact")
        assert sorted(bob.read_files()) == [".deltastoreignore", "built.dll"]


async def test_a_rename_into_an_included_directory_drops_no_later_edit(tmp_path):
    async with open_dev() as cluster:
        ann, bob = await start_project(cluster, tmp_path, {"old/a": TEXT, "new/b": b"1"})
        await ann.run_command("mv", "old/a", "new/a")
        options = ["--include", "new", "--shelf", await ann.shelve_files()]
        await bob.save_files({"old/a": edit_line(TEXT, 20, b"fix")})
        build = await clone_workspace(bob.client, tmp_path / "first", *options, "--change", "1")
        assert build.read_files()["new/a"] == TEXT
        build = await clone_workspace(bob.client, tmp_path / "last", *options, expected_status=3)
        assert "new/a" not in build.read_files()


async def test_a_failed_sync_with_a_shelf_shows_no_head(tmp_path):
    async with open_dev() as cluster:
        ann, bob = await start_project(cluster, tmp_path, {"hero": b"\0first", "notes": b"1\n"})
        bob.write_files({"notes": b"shelved\n"})
        name = await bob.shelve_files()
        for user, content, status in [(bob, b"draft", 0), (ann, b"ann", 3), (bob, b"final", 3)]:
            user.write_files({"hero": b"\0" + content})
            await user.run_command("save", "-m", "Edit", "hero", expected_status=status)
        ann.write_files({"notes": b"unsaved\n"})
        assert "error" in await ann.run_command("sync", "--shelf", name, expected_status=1)
        await ann.run_command("resolve", "hero", expected_status=3)
        assert len(await ann.client.get_heads("game/hero")) == 2


async def test_shelve_has_the_saves_that_a_restore_has_lost(tmp_path):
    async with open_dev() as cluster:
        ann, _ = await start_project(cluster, tmp_path, {"level": b"1"})
        await run_cli(cluster.nodes[0].client, "backup", "create", tmp_path / "backup")
        await ann.save_files({"level": b"lost"})
        await restore_in_place(cluster, tmp_path / "backup", "--keep-tokens")
        report = await ann.run_command("shelve", "-m", "Handover")
        assert [file["path"] for file in report["files"]] == ["level"]


async def test_a_deletion_of_a_lost_version_is_a_conflict(tmp_path):
    async with open_dev() as cluster:
        admin, backup = cluster.nodes[0].client, tmp_path / "backup"
        ann, bob = await start_project(cluster, tmp_path, {"obsolete": b"1", "level": b"1"})
        ann.write_files({"obsolete": b"2"})
        await ann.run_command("save", "-m", "a message to damage")
        (ann.root / "obsolete").unlink()
        name = await ann.shelve_files()
        await run_cli(admin, "backup", "create", backup)
        flip_byte(backup, b"a message to damage", "catalog-*.log")
        options = ["--allow-damage", "--keep-tokens"]
        await restore_in_place(cluster, backup, *options, expected_status=1)
        report = await bob.run_command("unshelve", name, expected_status=3)
        assert report["unmergeable"] == ["obsolete"]
        await bob.run_command("unshelve", name, "--on-conflict", "take")
        assert sorted(bob.read_files()) == ["level"]
