"""What a denial must not do to the user's other files, and to those of other users."""

from access.helpers import create_rule, edit_access
from operations import create_user, open_dev, run_cli, send_json
from shelves.helpers import clone_workspace, join_project


async def test_undo_and_pick_refuse_a_rename_of_a_file_that_moved_to_a_denied_path(tmp_path):
    async with open_dev() as cluster:
        admin = cluster.nodes[0].client
        ann = await join_project(cluster.nodes[0], tmp_path, "ann")
        await ann.save_files({"main/first": b"content", "main/other": b"other"})
        await run_cli(admin, "branch", "create", "game/main", "game/next")
        await ann.run_command("sync")
        moves = ["main/first main/second", "main/second main/secret/a", "next/first next/secret/a"]
        for move in moves:
            await ann.run_command("mv", *move.split())
            await ann.run_command("save", "-m", move)
        changes = (await run_cli(admin, "changes", "game/main"))["changes"]
        [number] = [str(change["number"]) for change in changes if change["message"] == moves[0]]
        kim = (await join_project(cluster.nodes[0], tmp_path, "kim")).client
        await edit_access(admin, create_rule("deny", "kim", "game/main/secret"))
        for branch, command in (("main", ["undo"]), ("next", ["cherry-pick", "game/main"])):
            workspace = await clone_workspace(kim, tmp_path / branch, prefix=f"game/{branch}")
            refusal = await workspace.run_command(*command, number, expected_status=1)
            assert "may have moved" in refusal["message"]
            assert workspace.read_files() == {"other": b"other"}


async def test_only_an_existing_file_can_be_saved_above_a_denied_path(tmp_path):
    async with open_dev() as cluster:
        admin = cluster.nodes[0].client
        await admin.save_file("game/levels/secret/boss", b"secret")
        await admin.save_file("game/notes", b"1")
        for path in ("game/levels/secret", "game/notes/secret"):
            await edit_access(admin, create_rule("deny", "kim", path))
        kim = await join_project(cluster.nodes[0], tmp_path, "kim")
        await kim.save_files({"notes": b"2"})
        kim.write_files({"levels": b"a list"})
        refusal = await kim.run_command("save", "-m", "List", expected_status=1)
        assert "paths that are denied" in str(refusal)
        assert list(await admin.list_head_ids("game/")) == ["game/levels/secret/boss", "game/notes"]


async def test_lock_on_a_denied_path_blocks_no_other_release(tmp_path):
    async with open_dev() as cluster:
        admin = cluster.nodes[0].client
        kim = await join_project(cluster.nodes[0], tmp_path, "kim")

        async def list_locked_paths():
            reply = await admin.send_request("GET", "/v1/locks?prefix=game/")
            return [lock["path"] for lock in reply.get_json()["locks"]]

        files = {f"{name}.blend": b"1" for name in ("a", "b", "secret/boss")}
        await kim.save_files(files | {".deltastorelockable": b"*.blend\n"})
        await kim.run_command("edit", *files)
        await edit_access(admin, create_rule("deny", "kim", "game/secret"))
        assert "no longer exists" not in str(await kim.run_command("edit", "--close", "a.blend"))
        assert await list_locked_paths() == ["game/b.blend", "game/secret/boss.blend"]
        lock = (await admin.send_request("GET", "/v1/locks?prefix=game/secret/")).get_json()
        locks = [{name: lock["locks"][0][name] for name in ("path", "grant")}]
        other = await create_user(admin, "lee", write=["game/art"])
        reply = await send_json(other, "POST", "/v1/locks/release", locks=locks)
        reply.check_error(403, "forbidden")
        assert "may stay locked" not in str(await kim.run_command("unlock", "."))
        assert await list_locked_paths() == []


async def test_changes_list_exactly_the_branches_that_inherit_a_readable_file():
    async with open_dev() as cluster:
        admin = cluster.nodes[0].client
        kim = await create_user(admin, "kim", read=["game/task"])

        async def create_branch(name):
            arguments = ("game/main", f"game/task/{name}", "-m", name)
            await run_cli(admin, "branch", "create", *arguments)

        await admin.save_file("game/main/secret", b"1")
        await create_branch("before")
        version = await admin.save_file("game/main/open", b"1")
        for name in ("first", "denied", "second"):
            await create_branch(name)
        (await admin.send_save("DELETE", version["path"], parent=version["id"])).get_json(201)
        await create_branch("after")
        paths = ("game/main/secret", "game/task/denied/open")
        await edit_access(admin, *(create_rule("deny", "kim", path) for path in paths))
        for order, expected in (("true", ["first", "second"]), ("false", ["second", "first"])):
            reply = await kim.send_request("GET", f"/v1/changes?prefix=game/&oldest_first={order}")
            assert [change["message"] for change in reply.get_json()["changes"]] == expected
