"""Workspaces whose versions a restore has lost."""

import time
from contextlib import asynccontextmanager

import pytest

from backup.test_backup import SECRET, flip_byte, restore_in_place
from backup.test_restore_history import erase_nodes
from operations import open_dev, run_cli, save_change

# A version with this query precedes the lost ones in time, as after an import or with a slow clock.
EARLY_ORIGIN = {"author": "carl", "time": "2020-01-01T00:00:00Z"}
EARLIER_BASE_COUNT_MAX = 64
# A retained file whose version has no answer within this time waits for the next command.
SHORT_LOOKUP_TIMEOUT_S = 3
ATTEMPT_COUNT_MAX = 10


@asynccontextmanager
async def open_backed_up_file(backup, workspace, content):
    """Yield a cluster, a client, and a version of game/a.txt that backup and workspace have."""
    async with open_dev() as cluster:
        admin = cluster.nodes[0].client
        version = await admin.save_file("game/a.txt", content)
        await run_cli(admin, "clone", "game", workspace)
        await run_cli(admin, "backup", "create", backup)
        yield cluster, admin, version


@pytest.mark.parametrize("has_stored_version", [True, False])
async def test_sync_keeps_a_lost_change_of_case(tmp_path, has_stored_version):
    backup, workspace = tmp_path / "backup", tmp_path / "workspace"
    async with open_dev() as cluster:
        admin = cluster.nodes[0].client
        await save_change(admin, {"game/hero": b"1", "game/art/wall": b"2"})
        await run_cli(admin, "clone", "game", workspace)
        await run_cli(admin, "backup", "create", backup)
        for path in ("hero", "art"):
            await run_cli(admin, "mv", path, path.title(), cwd=workspace)
        await run_cli(admin, "save", "-m", "rename", cwd=workspace)
        if not has_stored_version:
            await run_cli(admin, "clone", "game", workspace := tmp_path / "later")
        await restore_in_place(cluster, backup)
        await run_cli(admin, "sync", cwd=workspace, expected_status=3)
        assert all((workspace / path).exists() for path in ("Hero", "Art/wall"))
        await run_cli(admin, "save", "-m", "again", cwd=workspace)
        assert sorted(await admin.list_head_ids("game/")) == ["game/Art/wall", "game/Hero"]


@pytest.mark.parametrize("edit_count", [0, 4, EARLIER_BASE_COUNT_MAX])
@pytest.mark.parametrize("stored_version", ["first", "edited", "new"])
async def test_lost_deletion_applies_only_to_a_version_that_the_workspace_has_had(
    tmp_path, stored_version, edit_count
):
    backup, workspace = tmp_path / "backup", tmp_path / "workspace"
    async with open_dev() as cluster:
        admin = cluster.nodes[0].client
        first = await admin.save_file("game/b" if stored_version == "new" else "game/a", b"first")
        await run_cli(admin, "clone", "game", workspace)
        await run_cli(admin, "backup", "create", backup)
        for index in range(edit_count + (stored_version == "new")):
            (workspace / "a").write_text(str(index))
            await run_cli(admin, "save", "-m", "edit", cwd=workspace)
        await run_cli(admin, "rm", "a", cwd=workspace)
        await run_cli(admin, "save", "-m", "deletion", cwd=workspace)
        await restore_in_place(cluster, backup)
        if stored_version == "edited":
            await admin.save_file("game/a", b"colleague", [first])
        elif stored_version == "new":
            await admin.save_file("game/a", b"colleague", **EARLY_ORIGIN)
        is_unsaved_work = stored_version != "new" and edit_count < EARLIER_BASE_COUNT_MAX
        if not is_unsaved_work:
            report = await run_cli(admin, "save", "-m", "nothing", cwd=workspace)
            (warning,) = report["locks"]["warnings"]
            assert report["files"] == [] and 'deletion of path="a"' in warning
        report = await run_cli(admin, "sync", cwd=workspace, expected_status=3)
        assert report["differences"] == [{"kind": "lost", "path": "a"}]
        assert (workspace / "a").exists() != is_unsaved_work
        expected = [False]
        if is_unsaved_work:
            expected = [False, True] if stored_version == "edited" else [True]
        expected_status = 3 if len(expected) > 1 else 0
        await run_cli(admin, "save", "-m", "again", cwd=workspace, expected_status=expected_status)
        assert sorted(head["deleted"] for head in await admin.get_heads("game/a")) == expected


@pytest.mark.parametrize("edit_count", [5, EARLIER_BASE_COUNT_MAX])
async def test_many_lost_saves_succeed_their_own_base(tmp_path, edit_count):
    backup, workspace = tmp_path / "backup", tmp_path / "workspace"
    async with open_backed_up_file(backup, workspace, b"first") as (cluster, admin, first):
        for index in range(edit_count):
            (workspace / "a.txt").write_text(str(index))
            await run_cli(admin, "save", "-m", "edit", cwd=workspace)
        await restore_in_place(cluster, backup)
        await run_cli(admin, "save", "-m", "again", cwd=workspace)
        assert [head["parents"] for head in await admin.get_heads("game/a.txt")] == [[first["id"]]]


@pytest.mark.parametrize("resolver", ["later", "unsaved", "third"])
async def test_resolve_keeps_an_undo_after_two_workspaces_saved_lost_versions(tmp_path, resolver):
    backup, earlier, later = tmp_path / "backup", tmp_path / "earlier", tmp_path / "later"
    contents = {earlier: b"1\nundone\n2\n3\n4\n5\n", later: b"1\n2\n3\n4\nedited\n"}
    async with open_dev() as cluster:
        admin = cluster.nodes[0].client
        await admin.save_file("game/a.txt", b"1\n2\n3\n4\n5\n")
        await run_cli(admin, "backup", "create", backup)
        for workspace in contents:
            await run_cli(admin, "clone", "game", workspace)
        for workspace, content in contents.items():
            await run_cli(admin, "sync", cwd=workspace)
            (workspace / "a.txt").write_bytes(content)
            await run_cli(admin, "save", "-m", "edit", "--trust-parents", cwd=workspace)
        await restore_in_place(cluster, backup)
        for workspace in contents:
            await run_cli(admin, "sync", cwd=workspace, expected_status=3)
        await run_cli(admin, "save", "-m", "again", cwd=earlier)
        command = ["sync"] if resolver == "unsaved" else ["save", "-m", "again"]
        await run_cli(admin, *command, cwd=later, expected_status=3)
        workspace = tmp_path / "third" if resolver == "third" else later
        if resolver == "third":
            await run_cli(admin, "clone", "game", workspace, expected_status=3)
        heads = await admin.get_heads("game/a.txt")
        await run_cli(admin, "resolve", "a.txt", cwd=workspace, expected_status=3)
        assert await admin.get_heads("game/a.txt") == heads
        assert all(text in (workspace / "a.txt").read_bytes() for text in contents.values())
        (workspace / "a.txt").write_bytes(contents[later])
        await run_cli(admin, "resolve", "a.txt", cwd=workspace)
        assert len(await admin.get_heads("game/a.txt")) == 1
        assert (await admin.read_file("game/a.txt")).body == contents[later]


@pytest.mark.parametrize("syncs_first", [False, True])
async def test_unsaved_merge_of_lost_versions_can_be_saved(tmp_path, syncs_first):
    backup, workspace = tmp_path / "backup", tmp_path / "workspace"
    async with open_backed_up_file(backup, workspace, b"first\n") as (cluster, admin, first):
        await admin.save_file("game/a.txt", b"bob\n", [first])
        (workspace / "a.txt").write_text("ann\n")
        await run_cli(admin, "save", "-m", "edit", cwd=workspace, expected_status=3)
        await run_cli(admin, "resolve", "a.txt", cwd=workspace, expected_status=3)
        (workspace / "a.txt").write_text("ann and bob\n")
        await erase_nodes(cluster, cluster.nodes)
        await run_cli(admin, "backup", "restore", backup)
        if syncs_first:
            await run_cli(admin, "sync", cwd=workspace, expected_status=3)
        await run_cli(admin, "save", "-m", "again", cwd=workspace)
        assert (await admin.read_file("game/a.txt")).body == b"ann and bob\n"


async def test_lost_version_that_is_saved_again_merges_with_an_edit_after_the_restore(tmp_path):
    backup, workspace = tmp_path / "backup", tmp_path / "workspace"
    async with open_backed_up_file(backup, workspace, b"1\n2\n3\n") as (cluster, admin, first):
        (workspace / "a.txt").write_bytes(b"lost\n2\n3\n")
        await run_cli(admin, "save", "-m", "edit", cwd=workspace)
        await restore_in_place(cluster, backup)
        await run_cli(admin, "save", "-m", "again", cwd=workspace)
        await admin.save_file("game/a.txt", b"1\n2\nlater\n", [first])
        await run_cli(admin, "sync", cwd=workspace, expected_status=3)
        await run_cli(admin, "resolve", "a.txt", cwd=workspace)
        assert (await admin.read_file("game/a.txt")).body == b"lost\n2\nlater\n"


@pytest.mark.parametrize("command", [("sync",), ("save", "-m", "deletion")])
async def test_offline_rm_keeps_the_only_copy_of_a_lost_version(tmp_path, command):
    backup, workspace = tmp_path / "backup", tmp_path / "workspace"

    def list_retained_files():
        return sorted(workspace.glob(".deltastore/removed/*/art/*"))

    async with open_dev() as cluster:
        admin = cluster.nodes[0].client
        await save_change(admin, {"game/art/lost": b"first", "game/art/stored": b"stored"})
        await run_cli(admin, "clone", "game", workspace)
        await run_cli(admin, "backup", "create", backup)
        (workspace / "art/lost").write_bytes(b"lost")
        await run_cli(admin, "save", "-m", "edit", cwd=workspace)
        await restore_in_place(cluster, backup)
        cluster.kill_nodes(cluster.nodes)
        await run_cli(admin, "rm", "art", cwd=workspace)
        assert not (workspace / "art").exists()
        assert [path.read_bytes() for path in list_retained_files()] == [b"lost", b"stored"]

        cluster.restart_nodes(cluster.nodes)
        await cluster.wait_until_converged()
        expected_status = 3 if command == ("sync",) else 0
        for _ in range(ATTEMPT_COUNT_MAX):
            deadline_s = time.monotonic() + SHORT_LOOKUP_TIMEOUT_S
            report = await run_cli(admin, *command, cwd=workspace, expected_status=expected_status)
            is_settled = report["locks"]["warnings"] and len(list_retained_files()) == 1
            if is_settled or time.monotonic() < deadline_s:
                break
        (retained_file,) = list_retained_files()
        (warning,) = report["locks"]["warnings"]
        assert str(retained_file) in warning
        assert not (workspace / "art").exists()
        retained_file.rename(workspace / "found")
        report = await run_cli(admin, "save", "-m", "again", cwd=workspace)
        assert report["locks"]["warnings"] == []
        assert (await admin.read_file("game/found")).body == b"lost"


async def check_merge_needs_decision(admin, workspace, lost_text):
    await run_cli(admin, "save", "-m", "again", cwd=workspace, expected_status=3)
    heads = await admin.get_heads("game/a.txt")
    await run_cli(admin, "resolve", "a.txt", cwd=workspace, expected_status=3)
    assert await admin.get_heads("game/a.txt") == heads
    assert b"<<<<<<< ours\n" + lost_text in (workspace / "a.txt").read_bytes()


@pytest.mark.parametrize(
    ("lost_text", "needs_sync"),
    [(b"1\n2\n3\nnew\n", False), (b"1\n2\n3\n", False), (b"1\n2\n3\n", True)],
    ids=["edit", "undo", "undo-and-sync"],
)
async def test_retained_file_keeps_its_undo_of_a_skipped_version(tmp_path, lost_text, needs_sync):
    backup, workspace = tmp_path / "backup", tmp_path / "workspace"
    async with open_dev() as cluster:
        admin = cluster.nodes[0].client
        first = await admin.save_file("game/a.txt", b"1\n2\n3\n")
        await run_cli(admin, "clone", "game", workspace)
        skipped = await admin.save_file("game/a.txt", b"undone\n1\n2\n3\n", [first])
        await run_cli(admin, "backup", "create", backup)
        await admin.save_file("game/a.txt", lost_text, [skipped])
        await run_cli(admin, "sync", cwd=workspace)
        cluster.kill_nodes(cluster.nodes)
        await run_cli(admin, "rm", "a.txt", cwd=workspace)
        cluster.restart_nodes(cluster.nodes)
        await restore_in_place(cluster, backup)
        await run_cli(admin, "sync", cwd=workspace, expected_status=3)
        (retained_file,) = workspace.glob(".deltastore/removed/*/a.txt")
        assert (workspace / "a.txt").read_bytes() == b"undone\n1\n2\n3\n"
        retained_file.replace(workspace / "a.txt")
        if needs_sync:
            await run_cli(admin, "status", cwd=workspace)
            await run_cli(admin, "sync", cwd=workspace)
        await run_cli(admin, "save", "-m", "again", cwd=workspace)
        assert (await admin.read_file("game/a.txt")).body == lost_text


@pytest.mark.parametrize(("is_lost_edit", "is_saved"), [(True, True), (True, False), (False, True)])
async def test_sync_keeps_a_lost_undo_of_an_edit_that_is_saved_again(
    tmp_path, is_lost_edit, is_saved
):
    backup, author, undoer = tmp_path / "backup", tmp_path / "author", tmp_path / "undoer"
    async with open_dev() as cluster:
        admin, lost_text = cluster.nodes[0].client, b"1\n2\n3\n"
        first = await admin.save_file("game/a.txt", lost_text)
        await run_cli(admin, "backup", "create", backup)
        for workspace in (author, undoer):
            await run_cli(admin, "clone", "game", workspace)
        (author / "a.txt").write_bytes(b"undone\n" + lost_text)
        await run_cli(admin, "save", "-m", "edit", cwd=author)
        for command in [["sync"], ["undo", "2"]] + [["save", "-m", "undo"]] * is_saved:
            await run_cli(admin, *command, cwd=undoer)
        await restore_in_place(cluster, backup)
        await run_cli(admin, "sync", cwd=undoer, expected_status=3)
        if is_lost_edit:
            await run_cli(admin, "save", "-m", "again", cwd=author)
        else:
            await admin.save_file("game/a.txt", b"later", [first])
        await run_cli(admin, "sync", cwd=undoer, expected_status=3)
        assert (undoer / "a.txt").read_bytes() == lost_text
        if is_lost_edit:
            await check_merge_needs_decision(admin, undoer, lost_text)
        else:
            await run_cli(admin, "save", "-m", "again", cwd=undoer, expected_status=3)
            await run_cli(admin, "resolve", "a.txt", cwd=undoer)
            assert (await admin.read_file("game/a.txt")).body == b"later"


@pytest.mark.parametrize("attribute", ["case", "mode", "mode and text"])
async def test_sync_keeps_a_lost_undo_of_a_skipped_case_or_mode(tmp_path, attribute):
    backup, author, reader = tmp_path / "backup", tmp_path / "author", tmp_path / "reader"
    async with open_dev() as cluster:
        admin = cluster.nodes[0].client
        await admin.save_file("game/a", b"text\n")
        for workspace in (author, reader):
            await run_cli(admin, "clone", "game", workspace)
        if attribute == "case":
            await run_cli(admin, "mv", "a", "A", cwd=author)
        else:
            (author / "a").chmod(0o755)
        if attribute == "mode and text":
            (author / "a").write_text("skipped\n")
        await run_cli(admin, "save", "-m", "skipped", cwd=author)
        await run_cli(admin, "backup", "create", backup)
        await run_cli(admin, "undo", "2", cwd=author)
        await run_cli(admin, "save", "-m", "undo", cwd=author)
        await run_cli(admin, "sync", cwd=reader)
        await restore_in_place(cluster, backup)
        await run_cli(admin, "sync", cwd=reader, expected_status=3)
        assert {path.name for path in reader.iterdir()} == {".deltastore", "a"}
        if attribute != "case":
            report = await run_cli(admin, "resolve", "a", cwd=reader, expected_status=3)
            assert "executable" in report["refused"][0]["message"]
            (reader / "a").write_text("text\n")
            await run_cli(admin, "resolve", "a", cwd=reader)
        await run_cli(admin, "save", "-m", "again", cwd=reader)
        await run_cli(admin, "clone", "game", tmp_path / "later")
        assert not (tmp_path / "later/a").stat().st_mode & 0o100


@pytest.mark.parametrize("has_earlier_version", [True, False])
async def test_sync_keeps_a_lost_undo_of_a_case_whose_parent_is_lost_too(
    tmp_path, has_earlier_version
):
    backup, author, reader = tmp_path / "backup", tmp_path / "author", tmp_path / "reader"
    async with open_dev() as cluster:
        admin = cluster.nodes[0].client
        await admin.save_file("game/name", b"text\n")
        await run_cli(admin, "clone", "game", author)
        if has_earlier_version:
            await run_cli(admin, "clone", "game", reader)
        for old_name, new_name in (("name", "NAME"), ("NAME", "Name"), ("Name", "name")):
            await run_cli(admin, "mv", old_name, new_name, cwd=author)
            await run_cli(admin, "save", "-m", "rename", cwd=author)
            if new_name == "NAME":
                await run_cli(admin, "backup", "create", backup)
        if not has_earlier_version:
            await run_cli(admin, "clone", "game", reader)
        await run_cli(admin, "sync", cwd=reader)
        await restore_in_place(cluster, backup)
        await run_cli(admin, "sync", cwd=reader, expected_status=3)
        assert [path.name for path in reader.glob("[!.]*")] == ["name"]
        await run_cli(admin, "save", "-m", "again", cwd=reader)
        assert [head["path"] for head in await admin.get_heads("game/name")] == ["game/name"]


@pytest.mark.parametrize("attribute", ["case", "mode"])
async def test_lost_undo_overrides_no_later_case_or_mode(tmp_path, attribute):
    backup, workspace = tmp_path / "backup", tmp_path / "workspace"
    async with open_backed_up_file(backup, workspace, b"text\n") as (cluster, admin, first):
        for text in ("edit\n", "text\n"):
            (workspace / "a.txt").write_text(text)
            await run_cli(admin, "save", "-m", "edit", cwd=workspace)
        await restore_in_place(cluster, backup)
        path, query = "game/A.txt", EARLY_ORIGIN
        if attribute == "mode":
            path, query = "game/a.txt", query | {"attribute": "executable=true"}
        later = await admin.save_file(path, b"text\n", [first], **query)
        await run_cli(admin, "sync", cwd=workspace, expected_status=3)
        expected_status = 0 if attribute == "case" else 3
        await run_cli(admin, "save", "-m", "again", cwd=workspace, expected_status=expected_status)
        assert later["id"] in [head["id"] for head in await admin.get_heads("game/a.txt")]


async def test_successor_of_a_lost_merge_keeps_its_undo_of_the_other_head(tmp_path):
    backup, workspace = tmp_path / "backup", tmp_path / "workspace"
    async with open_dev() as cluster:
        admin, lost_text = cluster.nodes[0].client, b"1\n2\n3\n4\nnew\n"
        first = await admin.save_file("game/a.txt", b"1\n2\n3\n")
        await run_cli(admin, "clone", "game", workspace)
        await admin.save_file("game/a.txt", b"undone\n1\n2\n3\n", [first])
        (workspace / "a.txt").write_bytes(b"1\n2\n3\n4\n")
        await run_cli(admin, "save", "-m", "edit", cwd=workspace, expected_status=3)
        await run_cli(admin, "backup", "create", backup)
        await run_cli(admin, "resolve", "a.txt", cwd=workspace)
        (workspace / "a.txt").write_bytes(lost_text)
        await run_cli(admin, "save", "-m", "undo", "--trust-parents", cwd=workspace)
        await restore_in_place(cluster, backup)
        await run_cli(admin, "sync", cwd=workspace, expected_status=3)
        await check_merge_needs_decision(admin, workspace, lost_text)


@pytest.mark.parametrize("is_rename", [True, False])
async def test_sync_keeps_a_lost_undo_of_a_skipped_deletion(tmp_path, is_rename):
    backup, author, reader = tmp_path / "backup", tmp_path / "author", tmp_path / "reader"
    async with open_dev() as cluster:
        admin = cluster.nodes[0].client
        await save_change(admin, {"game/old": b"content", "game/other": b"other"})
        for workspace in (author, reader):
            await run_cli(admin, "clone", "game", workspace)
        await run_cli(admin, *(["mv", "old", "new"] if is_rename else ["rm", "old"]), cwd=author)
        await run_cli(admin, "save", "-m", "deletion", cwd=author)
        await run_cli(admin, "backup", "create", backup)
        if is_rename:
            await run_cli(admin, "mv", "new", "old", cwd=author)
        else:
            (author / "old").write_bytes(b"content")
        await run_cli(admin, "save", "-m", "undo", cwd=author)
        await run_cli(admin, "sync", cwd=reader)
        await restore_in_place(cluster, backup)
        for _ in range(2):
            await run_cli(admin, "sync", cwd=reader, expected_status=3)
            assert (reader / "old").exists()
        # The deletion may as well be a colleague's later work, so it stays a head until a decision.
        await run_cli(admin, "save", "-m", "again", cwd=reader, expected_status=3)
        heads = await admin.get_heads("game/old")
        assert sorted(head["deleted"] for head in heads) == [False, True]
        if is_rename:
            await run_cli(admin, "rm", "new", cwd=reader)
            await run_cli(admin, "save", "-m", "deletion", cwd=reader)
        await run_cli(admin, "resolve", "old", cwd=reader)
        assert sorted(await admin.list_head_ids("game/")) == ["game/old", "game/other"]
        assert (await admin.read_file("game/old")).body == b"content"


async def test_lost_deletion_of_a_skipped_addition_is_only_reported(tmp_path):
    backup, workspace = tmp_path / "backup", tmp_path / "workspace"
    async with open_dev() as cluster:
        admin = cluster.nodes[0].client
        await admin.save_file("game/a", b"first")

        async def delete_file(directory):
            await run_cli(admin, "clone", "game", directory)
            await run_cli(admin, "rm", "a", cwd=directory)
            await run_cli(admin, "save", "-m", "deletion", cwd=directory)

        await delete_file(workspace)
        await admin.save_file("game/a", b"skipped", await admin.get_heads("game/a"))
        await run_cli(admin, "backup", "create", backup)
        await delete_file(tmp_path / "colleague")
        await run_cli(admin, "sync", cwd=workspace)
        await restore_in_place(cluster, backup)
        report = await run_cli(admin, "sync", cwd=workspace, expected_status=3)
        assert report["differences"] == [{"kind": "lost", "path": "a"}]
        await run_cli(admin, "save", "-m", "again", cwd=workspace)
        assert (await admin.read_file("game/a")).body == b"skipped"


@asynccontextmanager
async def open_damaged_restore(tmp_path):
    """Yield a cluster without the content of change 2 of game/a, and a workspace that has it."""
    backup, workspace = tmp_path / "backup", tmp_path / "workspace"
    async with open_dev() as cluster:
        admin = cluster.nodes[0].client
        await save_change(admin, {"game/intact": b"intact"})
        await admin.save_file("game/a", SECRET)
        await run_cli(admin, "clone", "game", workspace)
        await run_cli(admin, "backup", "create", backup)
        flip_byte(backup, SECRET[100:200], "content-*.log")
        await erase_nodes(cluster, cluster.nodes)
        await run_cli(admin, "backup", "restore", backup, "--allow-damage", expected_status=1)
        yield cluster, workspace


async def test_rm_refuses_a_version_that_was_restored_without_its_content(tmp_path):
    async with open_damaged_restore(tmp_path) as (cluster, workspace):
        admin = cluster.nodes[0].client
        await run_cli(admin, "rm", "intact", cwd=workspace)
        for command in (["rm", "a"], ["undo", "2"], ["restore", ".", "--change", "1"]):
            await run_cli(admin, *command, cwd=workspace, expected_status=1)
        await run_cli(admin, "save", "-m", "again", "a", cwd=workspace)
        await run_cli(admin, "rm", "a", cwd=workspace)
        for node in cluster.nodes:
            assert (await node.client.read_file("game/a")).body == SECRET


async def test_rename_of_a_version_without_its_content_stores_that(tmp_path):
    async with open_damaged_restore(tmp_path) as (cluster, workspace):
        admin = cluster.nodes[0].client
        await run_cli(admin, "mv", "a", "b", cwd=workspace)
        await run_cli(admin, "rm", "b", cwd=workspace, expected_status=1)
        await run_cli(admin, "save", "-m", "rename", cwd=workspace)
        assert (await admin.read_file("game/b")).body == SECRET


async def test_sync_to_an_older_tree_keeps_a_version_without_its_content(tmp_path):
    async with open_damaged_restore(tmp_path) as (cluster, workspace):
        admin = cluster.nodes[0].client
        await run_cli(admin, "sync", "--change", "1", cwd=workspace, expected_status=3)
        await run_cli(admin, "sync", cwd=workspace)
        await run_cli(admin, "save", "-m", "again", cwd=workspace)
        assert (await admin.read_file("game/a")).body == SECRET


@pytest.mark.parametrize("other_path", ["game/a", "game/a/nested"])
async def test_sync_to_the_newest_head_keeps_another_without_its_content(tmp_path, other_path):
    async with open_damaged_restore(tmp_path) as (cluster, workspace):
        admin = cluster.nodes[0].client
        await admin.save_file(other_path, b"concurrent")
        await run_cli(admin, "sync", "--on-conflict", "newest", cwd=workspace, expected_status=3)
        assert (workspace / "a").read_bytes() == SECRET


async def test_offline_rm_keeps_a_version_without_its_content(tmp_path):
    async with open_damaged_restore(tmp_path) as (cluster, workspace):
        admin = cluster.nodes[0].client
        cluster.kill_nodes(cluster.nodes)
        await run_cli(admin, "rm", "a", cwd=workspace)
        cluster.restart_nodes(cluster.nodes)
        await cluster.wait_until_ready()
        report = await run_cli(admin, "sync", cwd=workspace)
        (retained_file,) = workspace.glob(".deltastore/removed/*/a")
        assert str(retained_file) in report["locks"]["warnings"][0]


async def test_superseded_version_without_its_content_is_not_saved_again(tmp_path):
    async with open_damaged_restore(tmp_path) as (cluster, workspace):
        admin = cluster.nodes[0].client
        await admin.save_file("game/a", b"newer", await admin.get_heads("game/a"))
        await run_cli(admin, "save", "-m", "nothing", "a", cwd=workspace)
        await run_cli(admin, "sync", "--change", "3", cwd=workspace)
        assert (workspace / "a").read_bytes() == b"newer"


async def test_sync_keeps_an_unsaved_restore_of_a_file_that_was_deleted_in_the_backup(tmp_path):
    backup, workspace = tmp_path / "backup", tmp_path / "workspace"
    async with open_backed_up_file(backup, workspace, b"first") as (cluster, admin, _):
        author = tmp_path / "author"
        await run_cli(admin, "clone", "game", author)
        await run_cli(admin, "rm", "a.txt", cwd=author)
        await run_cli(admin, "save", "-m", "deletion", cwd=author)
        await run_cli(admin, "backup", "create", backup)
        await admin.save_file("game/a.txt", b"lost", await admin.get_heads("game/a.txt"))
        await run_cli(admin, "sync", cwd=workspace)
        await run_cli(admin, "restore", "a.txt", "--change", "1", cwd=workspace)
        await restore_in_place(cluster, backup)
        await run_cli(admin, "sync", cwd=workspace, expected_status=3)
        await run_cli(admin, "save", "-m", "again", cwd=workspace, expected_status=3)
        await run_cli(admin, "resolve", "a.txt", cwd=workspace)
        assert (await admin.read_file("game/a.txt")).body == b"first"


def check_retained_content(workspace, report):
    (retained_file,) = workspace.glob(".deltastore/removed/*/a")
    assert retained_file.read_bytes() == SECRET
    (warning,) = report["locks"]["warnings"]
    assert str(retained_file) in warning


@pytest.mark.parametrize(
    "command",
    [
        ["sync"],
        ["sync", "a"],
        ["sync", "--change", "1"],
        ["sync", "--change", "1", "--exact"],
        ["restore", "a", "--change", "1", "--force"],
    ],
    ids=" ".join,
)
async def test_outdated_file_without_its_content_is_retained(tmp_path, command):
    async with open_damaged_restore(tmp_path) as (cluster, workspace):
        admin = cluster.nodes[0].client
        await admin.save_file("game/a", b"newer", await admin.get_heads("game/a"))
        await run_cli(admin, "rm", "a", cwd=workspace, expected_status=1)
        check_retained_content(workspace, await run_cli(admin, *command, cwd=workspace))
        if "--change" in command:
            assert not (workspace / "a").exists()
        else:
            assert (workspace / "a").read_bytes() == b"newer"


async def test_sync_retains_only_the_deleted_file_without_its_content(tmp_path):
    async with open_damaged_restore(tmp_path) as (cluster, workspace):
        admin = cluster.nodes[0].client
        for path in ("game/a", "game/intact"):
            (head,) = await admin.get_heads(path)
            (await admin.send_save("DELETE", path, parent=head["id"])).get_json(201)
        check_retained_content(workspace, await run_cli(admin, "sync", cwd=workspace))
        assert [path.name for path in workspace.iterdir()] == [".deltastore"]
        assert not list(workspace.glob(".deltastore/removed/*/intact"))
