"""`shelve`, `unshelve`, `shelf` and `--shelf` between the workspaces of several users."""

import os
from random import Random

from cluster import build_target
from operations import MIB, create_user, open_dev, run_cli, send_json
from shelves.helpers import TEXT, clone_workspace, edit_line, join_project, list_shelf_names

MODEL = Random(1).randbytes(6 * MIB)


async def test_shelf_publishes_nothing_and_another_user_saves_the_same_history(tmp_path):
    async with open_dev() as cluster:
        admin = cluster.nodes[0].client
        ann = await join_project(cluster.nodes[0], tmp_path, "ann")
        names = ("old.txt", "gone.txt", "left", "right", "run.sh", "case.txt", "template")
        names += ("reused",)
        await ann.save_files({name: name.encode() + TEXT for name in names} | {"model": MODEL})
        await cluster.wait_until_converged()
        bob = await join_project(cluster.nodes[1], tmp_path, "bob")
        old_file_id = (await admin.get_heads("game/old.txt"))[0]["file_id"]
        heads, status = await admin.list_head_ids(), await admin.get_status()

        for source, destination in [
            ("old.txt", "moved/new.txt"),
            ("left", "spare"),
            ("right", "left"),
            ("spare", "right"),
            ("case.txt", "CASE.txt"),
            ("reused", "former"),
        ]:
            await ann.run_command("mv", source, destination)
        await ann.run_command("cp", "template", "Copies/Copy")
        await ann.run_command("rm", "gone.txt")
        ann.write_files(
            {"model": MODEL + b"edit", "added": b"new", "empty": b"", "reused": b"other"}
        )
        ann.write_files({"moved/new.txt": b"old.txt" + edit_line(TEXT, 3, b"edited")})
        (ann.root / "run.sh").chmod(0o755)
        (ann.root / "link").symlink_to("model")
        (ann.root / "directory").mkdir()
        files, unsaved = ann.read_files(), await ann.list_unsaved_changes()
        assert await ann.shelve_files() == "ann/1"

        assert (ann.read_files(), await ann.list_unsaved_changes()) == (files, unsaved)
        assert await admin.list_head_ids() == heads
        assert len((await run_cli(admin, "changes", "game"))["changes"]) == 1
        assert (await admin.get_status())["content_bytes"] - status["content_bytes"] < 50_000
        assert (await ann.run_command("unshelve", "ann/1"))["files"] == []

        await bob.run_command("unshelve", "ann/1")
        assert (bob.read_files(), await bob.list_unsaved_changes()) == (files, unsaved)
        assert os.access(bob.root / "run.sh", os.X_OK) and (bob.root / "link").is_symlink()
        assert (await bob.run_command("unshelve", "ann/1"))["files"] == []
        shelved = (await run_cli(admin, "shelf", "show", "ann/1", "-p"))["files"]
        assert [file["path"] for file in shelved if "+edited" in (file["patch"] or "")] == [
            "game/moved/new.txt"
        ]
        await bob.run_command("save", "-m", "Take over")
        for file in shelved:
            [head] = await bob.client.get_heads(file["path"])
            for field in ("path", "parents", "hash", "origin", "copied_from", "attributes"):
                assert head.get(field) == file.get(field), (file["path"], field)
        assert (await bob.client.get_heads("game/moved/new.txt"))[0]["file_id"] == old_file_id


async def test_unshelve_merges_later_saves_and_overwrites_nothing(tmp_path):
    async with open_dev() as cluster:
        ann = await join_project(cluster.nodes[0], tmp_path, "ann")
        await ann.save_files({"code": TEXT, "image": b"\0first", "renamed": b"r" + TEXT})
        bob = await join_project(cluster.nodes[0], tmp_path, "bob")
        outdated = await join_project(cluster.nodes[0], tmp_path, "eve")
        ann.write_files({"code": edit_line(TEXT, 1, b"ann"), "renamed": b"r" + TEXT + b"ann\n"})
        ann.write_files({"image": b"\0ann"})
        name = await ann.shelve_files()
        await bob.run_command("mv", "renamed", "elsewhere")
        await bob.save_files({"code": edit_line(TEXT, 30, b"bob"), "image": b"\0bob"})
        files = bob.read_files()

        report = await bob.run_command("unshelve", name, expected_status=3)
        assert (report["unmergeable"], bob.read_files()) == (["image"], files)
        bob.write_files({"code": b"unsaved"})
        refusal = await bob.run_command("unshelve", name, "code", expected_status=1)
        assert "unsaved changes" in refusal["message"]
        assert bob.read_files()["code"] == b"unsaved"
        await bob.run_command("revert", "code")
        await bob.run_command("unshelve", name, "--on-conflict", "keep")
        assert bob.read_files() == {
            "code": edit_line(edit_line(TEXT, 1, b"ann"), 30, b"bob"),
            "image": b"\0bob",
            "elsewhere": b"r" + TEXT + b"ann\n",
        }

        # The parent stays that of the shelf, so the save cannot hide a later version.
        await outdated.run_command("unshelve", name, "image")
        await outdated.run_command("save", "-m", "Late", expected_status=3)
        assert len(await bob.client.get_heads("game/image")) == 2


async def test_unshelve_takes_locks_and_a_build_needs_none(tmp_path):
    async with open_dev() as cluster:
        admin = cluster.nodes[0].client
        ann = await join_project(cluster.nodes[0], tmp_path, "ann")
        await ann.save_files({".deltastorelockable": b"*.psd\n", "art/a.psd": b"\0one"})
        await ann.save_files({"code/main": TEXT, "code/gone": b"gone"})
        await ann.run_command("edit", "art/a.psd")
        await ann.run_command("rm", "code/gone")
        ann.write_files({"art/a.psd": b"\0two", "code/main": edit_line(TEXT, 1, b"ann")})
        ann.write_files({"code/new": b"new"})
        name, expected = await ann.shelve_files(), ann.read_files()
        bob = await join_project(cluster.nodes[0], tmp_path, "bob")
        await bob.save_files({"later": b"later"})

        farm = await create_user(admin, "farm", read=["game"])
        build = await clone_workspace(farm, tmp_path / "build", "--change", "2", "--shelf", name)
        assert build.read_files() == expected
        report = await build.run_command("sync", "--change", "2", "--shelf", name)
        assert (report["shelf"]["files"], build.read_files()) == ([], expected)
        build.write_files({"stray": b"stray"})
        await build.run_command("sync", "--change", "2", "--shelf", name, expected_status=3)
        await build.run_command("sync", "--exact", "--shelf", name)
        assert build.read_files() == expected | {"later": b"later"}
        await build.run_command("sync", "--exact")
        assert build.read_files() == bob.read_files()
        part = await clone_workspace(farm, tmp_path / "part", "--include", "art", "--shelf", name)
        assert part.read_files() == {"art/a.psd": b"\0two"}
        await clone_workspace(farm, tmp_path / "none", "--shelf", "ann/9", expected_status=1)
        assert not (tmp_path / "none").exists()

        files = bob.read_files()
        refusal = await bob.run_command("unshelve", name, expected_status=3)
        assert "ann" in refusal["message"] and bob.read_files() == files
        await ann.run_command("revert", ".")
        await ann.run_command("edit", "--close", "art/a.psd")
        await bob.run_command("unshelve", name)
        locks = (await run_cli(admin, "locks", "game"))["locks"]
        assert [(lock["path"], lock["user"]) for lock in locks] == [("game/art/a.psd", "bob")]
        await ann.run_command("unshelve", name, "--no-lock")
        assert ann.read_files() == expected
        # Another user's lock refuses a save, and no shelf.
        assert await ann.shelve_files("art") == "ann/2"


async def test_shelves_are_listed_by_user_and_directory_until_they_are_deleted(tmp_path):
    async with open_dev() as cluster:
        admin = cluster.nodes[0].client
        ann = await join_project(cluster.nodes[0], tmp_path, "ann")
        bob = await join_project(cluster.nodes[0], tmp_path, "team/bob")
        assert "shelf" not in await ann.run_command("shelve", "-m", "Nothing")
        ann.write_files({"a/1": b"1", "b/2": b"2"})
        bob.write_files({"c/3": b"3"})
        names = [await ann.shelve_files(), await ann.shelve_files("a"), await bob.shelve_files()]
        assert names == ["ann/1", "ann/2", "team/bob/1"]
        assert await ann.shelve_files() == "ann/1"
        assert await list_shelf_names(ann.client) == ["ann/2", "ann/1"]
        assert await list_shelf_names(ann.client, "--all") == names[::-1]
        assert await list_shelf_names(ann.client, "--user", "team/bob") == ["team/bob/1"]
        assert await list_shelf_names(bob.client, "--all", "game/b") == ["ann/1"]
        assert (await run_cli(admin, "ls", "--deleted"))["files"] == []
        pages = await admin.get_pages("shelves", "ann/1", limit=1)
        assert [file["path"] for page in pages for file in page["files"]] == [
            "game/a/1",
            "game/b/2",
        ]

        refusal = await bob.run_command("shelf", "delete", "ann/1", expected_status=1)
        assert refusal["error"] == "forbidden"
        for _ in range(2):
            await ann.run_command("shelf", "delete", "ann/1")
        await run_cli(admin, "shelf", "delete", "team/bob/1")
        assert await list_shelf_names(ann.client, "--all") == ["ann/2"]
        # The deletion has taken number 3.
        for name in ("ann/1", "ann/3", "ann/4", "nobody/1"):
            assert (await bob.run_command("unshelve", name, expected_status=1))[
                "error"
            ] == "not_found"
        assert [await ann.shelve_files() for _ in range(2)] == ["ann/4", "ann/4"]


async def test_http_save_with_shelve_is_idempotent_and_refuses_what_a_shelf_lacks():
    async with open_dev() as cluster:
        admin = cluster.nodes[0].client
        ann = await create_user(admin, "ann", write=["game"], **{"import": True})
        saved = [
            await ann.save_file("game/a", content, key="same", shelve="true")
            for content in (b"first", b"first", b"second")
        ]
        assert [version["shelf"]["name"] for version in saved] == ["ann/1", "ann/1", "ann/2"]
        for version in saved:
            await ann.check_version(version | {"path": version["shelf"]["path"]})
        assert await ann.get_heads("game/a") == []

        path, id_ = saved[0]["shelf"]["path"], saved[0]["id"]
        for target in (build_target(resource, path) for resource in ("files", "heads", "log")):
            (await admin.send_request("GET", target)).check_error(400, "invalid_path")
        for reply in (
            await ann.send_save("PUT", "game/b", copy_path=path, copy_version=id_),
            await ann.send_save("DELETE", path, parent=id_),
            await ann.send_request("GET", build_target("list", prefix=path[:1])),
        ):
            reply.check_error(400, "invalid_path")
        for reply in (
            await ann.send_save("PUT", "game/a", b"", shelve="true", author="bob"),
            await ann.send_save("PUT", "game/a", b"", shelve="true", release="0" * 32),
            await ann.send_request("GET", "/v1/shelves/ann"),
            await ann.send_request("GET", "/v1/shelves/ann/0"),
        ):
            reply.check_error(400, "invalid_request")
        entries = [{"path": "game/a", "parents": [id_], "source": "deletion"}]
        reply = await send_json(ann, "POST", "/v1/changes?shelve=true", entries=entries)
        reply.check_error(422, "unknown_parent")
