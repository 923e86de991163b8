"""Expected failures, each with a line in the README."""

import pytest

from access.helpers import create_rule, edit_access
from operations import create_user, open_dev, run_cli, save_change, send_json
from purge.test_purge import open_intercepting_proxy


class KnownIssueError(Exception):
    pass


def expect_failure(reason):
    return pytest.mark.xfail(strict=True, raises=KnownIssueError, reason=reason)


async def copy_branch_beside_a_new_policy(admin, save_index):
    """Limit the size in `other` just before the save at `save_index` of a branch into it."""
    save_indexes = iter(range(100))

    async def set_policy(request):
        is_save = (request.method, request.path) == ("POST", "/v1/changes")
        if is_save and next(save_indexes) == save_index:
            await run_cli(admin, "policy", "set", "other", "--size-max", "1")

    async with open_intercepting_proxy(admin, set_policy) as client:
        arguments = ("branch", "create", "game/main", "other/main")
        await run_cli(client, *arguments, expected_status=1, DELTASTORE_DISCOVER_NODES="false")


@expect_failure("no node knows that the client has given up")
async def test_copied_branch_that_a_new_policy_refuses_maps_no_denial():
    async with open_dev() as cluster:
        admin = cluster.nodes[0].client
        await admin.save_file("game/main/secret", b"plan")
        await edit_access(admin, create_rule("deny", "ada", "game/main/secret"))
        await copy_branch_beside_a_new_policy(admin, 0)
        if (await admin.send_request("GET", "/v1/access")).get_json()["branches"]:
            raise KnownIssueError("the mapping stays")


@expect_failure("a large copied branch is several changes")
async def test_copied_branch_that_a_new_policy_refuses_leaves_no_file():
    async with open_dev() as cluster:
        admin = cluster.nodes[0].client
        await save_change(admin, {f"game/main/{index}": b"12" for index in range(2001)})
        await copy_branch_beside_a_new_policy(admin, 1)
        if await admin.list_head_ids("other/"):
            raise KnownIssueError("the first change stays")


@expect_failure("a workspace needs each denied path")
@pytest.mark.parametrize(
    ("denial_count", "source", "destination", "branch_count", "prefix"),
    [
        (500, "game/main", "game/task", 500, "game"),
        (1, "game", "game/release", 20, "game/release19"),
    ],
    ids=["many_branches", "branches_inside_their_source"],
)
async def test_user_under_denials_clones_branches_that_repeat_them_often(
    tmp_path, denial_count, source, destination, branch_count, prefix
):
    async with open_dev() as cluster:
        admin = cluster.nodes[0].client
        await admin.save_file(f"{prefix}/file", b"1")
        edits = [create_rule("deny", "ada", f"{source}/{index}") for index in range(denial_count)]
        for index in range(branch_count):
            edits.append({"add_branch": {"source": source, "destination": f"{destination}{index}"}})
        for start in range(0, len(edits), 100):
            await edit_access(admin, *edits[start : start + 100])
        ada = await create_user(admin, write=["game"])
        reply = await send_json(ada, "POST", "/v1/poll", prefix=f"{prefix}/", feeds=[])
        if reply.status != 200:
            reply.check_error(413, "too_large")
            raise KnownIssueError("the rights are too many to list")
        await run_cli(ada, "clone", prefix, tmp_path / "work")
