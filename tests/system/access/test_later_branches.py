"""A denial and the branches that are older than the branch through which it arrives."""

import pytest

from access.helpers import connect_client
from operations import create_user, open_dev, run_cli, send_json
from shelves.helpers import TEXT, clone_workspace, edit_line


async def create_older_branch(admin, vendor="game/vendor"):
    """Branch `game/main` to `game/release`, which gets an `sdk` of its own. Return a user."""
    for path in ("game/main/code", f"{vendor}/sdk/secret"):
        await admin.save_file(path, b"1")
    await run_cli(admin, "branch", "create", "game/main", "game/release")
    await admin.save_file("game/release/sdk/stub", b"own")
    return await create_user(admin, write=["game/"])


async def deny_sdk(admin, vendor="game/vendor"):
    await run_cli(admin, "access", "deny", "user:ada", f"{vendor}/sdk")


async def branch_sdk(admin, vendor="game/vendor"):
    await run_cli(admin, "branch", "create", f"{vendor}/sdk", "game/main/sdk")


async def get_statuses(cluster, user, path):
    clients = [connect_client(user, node) for node in cluster.nodes]
    return {(await client.read_file(path)).status for client in clients}


@pytest.mark.parametrize("vendor", ["game/vendor", "vendor"], ids=["recorded", "copied"])
async def test_later_branch_into_a_source_denies_nothing_in_its_older_branch(vendor):
    async with open_dev() as cluster:
        admin = cluster.nodes[0].client
        ada = await create_older_branch(admin, vendor)
        await deny_sdk(admin, vendor)
        await branch_sdk(admin, vendor)
        await run_cli(admin, "branch", "create", "game/main", "game/newer")
        await run_cli(ada, "branch", "create", "game/release", "game/task")
        for branch in ("release", "task"):
            assert await get_statuses(cluster, ada, f"game/{branch}/sdk/stub") == {200}
        for branch in ("main", "newer"):
            assert await get_statuses(cluster, ada, f"game/{branch}/sdk/secret") == {403}
        await run_cli(admin, "access", "deny", "user:ada", "game/main/sdk/stub")
        assert await get_statuses(cluster, ada, "game/task/sdk/stub") == {403}


@pytest.mark.parametrize("is_denied_first", [True, False])
@pytest.mark.parametrize(
    ("source", "destination"), [("main", "release"), ("newer", "release"), ("main", "task")]
)
async def test_merge_of_a_later_branch_into_an_older_one_discloses_nothing(
    tmp_path, source, destination, is_denied_first
):
    async with open_dev() as cluster:
        admin = cluster.nodes[0].client
        ada = await create_older_branch(admin)
        if is_denied_first:
            await deny_sdk(admin)
        await branch_sdk(admin)
        await run_cli(admin, "branch", "create", "game/main", "game/newer")
        await run_cli(admin, "branch", "create", "game/release", "game/task")
        workspace = await clone_workspace(admin, tmp_path / "work", prefix=f"game/{destination}")
        await workspace.run_command("merge", f"game/{source}")
        await workspace.save_files({})
        if not is_denied_first:
            await deny_sdk(admin)
        path = f"game/{destination}/sdk/secret"
        assert (await admin.read_file(path)).status == 200
        assert await get_statuses(cluster, ada, path) == {403}


@pytest.mark.parametrize("command", ["save", "shelve"])
async def test_text_that_a_pick_merges_into_an_older_branch_is_denied(tmp_path, command):
    async with open_dev() as cluster:
        admin = cluster.nodes[0].client
        await admin.save_file("game/main/first", b"1")
        await run_cli(admin, "branch", "create", "game/main", "game/old")
        await admin.save_file("game/old/sdk/text", edit_line(TEXT, 30, b"own"))
        await admin.save_file("game/vendor/sdk/text", TEXT)
        await deny_sdk(admin)
        await branch_sdk(admin)
        heads = await admin.get_heads("game/main/sdk/text")
        await admin.save_file("game/main/sdk/text", edit_line(TEXT, 3, b"secret"), heads)
        ada = await create_user(admin, read=["game/"])
        assert await get_statuses(cluster, ada, "game/old/sdk/text") == {200}
        position = await admin.send_request("GET", "/v1/position?prefix=game/")
        old = await clone_workspace(admin, tmp_path / "old", prefix="game/old")
        await old.run_command("cherry-pick", "game/main", str(position.get_json()["number"]))
        await old.run_command(command, "-m", "Pick")
        assert await get_statuses(cluster, ada, "game/old/sdk/text") == {403}


async def test_saves_that_can_have_no_denied_bytes_deny_nothing_in_an_older_branch(tmp_path):
    async with open_dev() as cluster:
        admin = cluster.nodes[0].client
        ada = await create_older_branch(admin)
        await deny_sdk(admin)
        await branch_sdk(admin)
        await run_cli(ada, "branch", "create", "game/release", "game/task")
        await ada.save_file("game/task/sdk/notes", b"own")
        release = await clone_workspace(ada, tmp_path / "release", prefix="game/release")
        await release.run_command("merge", "game/task")
        await release.save_files({})
        await admin.save_file("game/release/sdk-notes/a", b"beside it")
        assert await get_statuses(cluster, ada, "game/release/sdk/notes") == {200}


async def test_first_save_of_a_permitted_user_needs_every_site_and_later_ones_do_not():
    async with open_dev(sites=3) as cluster:
        admin, absent = cluster.nodes[0].client, cluster.nodes[2]
        ada = await create_older_branch(admin)
        await deny_sdk(admin)
        await branch_sdk(admin)
        cluster.kill_nodes([absent])
        for _ in range(2):
            target, headers = "/v1/files/game/release/sdk/secret", {"Idempotency-Key": "first"}
            reply = await admin.send_once("PUT", target, b"1", headers)
            assert reply.status in (503, 504), reply
        assert await admin.get_heads("game/release/sdk/secret") == []
        cluster.restart_nodes([absent])
        await cluster.wait_until_converged()
        await admin.save_file("game/release/sdk/secret", b"1")
        assert await get_statuses(cluster, ada, "game/release/sdk/secret") == {403}
        cluster.kill_nodes([absent])
        await admin.save_file("game/release/sdk/other", b"1")


async def test_branch_whose_mapping_precedes_a_branch_that_it_inherits_keeps_the_denial():
    async with open_dev() as cluster:
        admin = cluster.nodes[0].client
        ada = await create_older_branch(admin)
        mapping = {"source": "game/main", "destination": "other/main"}
        assert (await send_json(admin, "POST", "/v1/access/branches", **mapping)).status == 204
        await deny_sdk(admin)
        await branch_sdk(admin)
        check = await ada.send_request("GET", "/v1/access/check?user=ada&path=other/main/sdk/a")
        assert check.get_json()["read"]["source_path"] == "game/vendor/sdk/a"


def expect_denial(reason):
    return pytest.mark.xfail(strict=True, raises=PermissionError, reason=reason)


async def check_stub(cluster, user):
    if await get_statuses(cluster, user, "game/release/sdk/stub") == {403}:
        raise PermissionError("the denial applies to a file that is no copy")


@expect_denial("a node cannot tell an edit from a merge of denied text")
async def test_edit_by_a_permitted_user_denies_nothing_in_an_older_branch():
    async with open_dev() as cluster:
        admin, path = cluster.nodes[0].client, "game/release/sdk/stub"
        ada = await create_older_branch(admin)
        await deny_sdk(admin)
        await branch_sdk(admin)
        await admin.save_file(path, b"edited", await admin.get_heads(path))
        await check_stub(cluster, ada)


@expect_denial("the node could store denied files without knowing of the omission")
async def test_later_branch_beside_a_silent_node_denies_nothing_in_an_older_branch():
    async with open_dev(sites=3) as cluster:
        admin, absent = cluster.nodes[0].client, cluster.nodes[2]
        ada = await create_older_branch(admin)
        cluster.kill_nodes([absent])
        await branch_sdk(admin)
        cluster.restart_nodes([absent])
        await cluster.wait_until_converged()
        await deny_sdk(admin)
        await check_stub(cluster, ada)
