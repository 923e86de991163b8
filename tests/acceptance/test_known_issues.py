"""Expected failures, one for each of the README's known issues that no other test shows.

Only the assertion after `open_setup` may fail. When a bug is fixed, move its test to its area.
"""

from contextlib import asynccontextmanager
from random import Random

import pytest

from cluster import Client, build_target, compute_hash
from operations import MIB, create_user, get_reference, open_dev, run_cli, send_json, stage_contents


def expect_failure(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@asynccontextmanager
async def open_setup(*options, **topology):
    """Like open_dev, but an AssertionError in the block is raised as a RuntimeError."""
    try:
        async with open_dev(*options, **topology) as cluster:
            yield cluster
    except AssertionError as error:
        raise RuntimeError(f"the set-up failed: {error}") from error


async def restore_backup(cluster, backup_directory):
    cluster.kill_nodes(cluster.nodes)
    cluster.wipe_nodes(cluster.nodes)
    cluster.restart_nodes(cluster.nodes)
    await cluster.wait_until_ready()
    await run_cli(cluster.nodes[0].client, "backup", "restore", backup_directory)


async def get_number(client, **query):
    target = build_target("position", prefix="game/", **query)
    return (await client.send_request("GET", target)).get_json()["number"]


@expect_failure("the closed time of a depot without a change does not apply to imports")
async def test_import_into_an_empty_depot_keeps_the_number_of_a_time():
    async with open_setup() as cluster:
        admin, time = cluster.nodes[0].client, "2010-01-01T00:00:00Z"
        expected_number = await get_number(admin, at=time)
        await admin.save_file("game/a", b"imported", author="ada", time="2001-01-01T00:00:00Z")
        assert await get_number(admin) == 1
        number = await get_number(admin, at=time)
    assert number == expected_number


@expect_failure("a backup does not know later purges")
async def test_restore_does_not_serve_a_content_that_was_purged_after_the_backup(tmp_path):
    async with open_setup() as cluster:
        admin = cluster.nodes[0].client
        version = await admin.save_file("game/key", b"secret")
        await run_cli(admin, "backup", "create", tmp_path / "backup")
        purge = {"path": version["path"], "versions": [version["id"]]}
        (await send_json(admin, "POST", "/v1/purges", **purge)).get_json(201)
        await restore_backup(cluster, tmp_path / "backup")
        reply = await admin.read_file(version["path"], version["id"])
    assert reply.body != b"secret"


@expect_failure("a Save As is stored with its source, and any token may read a node's counters")
async def test_counters_do_not_show_a_restricted_token_the_holder_of_a_hidden_source():
    async with open_setup(nodes=3) as cluster:
        admin, nodes = cluster.nodes[0].client, cluster.sites[0]

        async def list_nodes_above(token, size):
            clients = {node.name: Client(cluster.session, node.client.url, token) for node in nodes}
            statuses = {name: await client.get_status() for name, client in clients.items()}
            return [name for name in statuses if statuses[name].get("content_bytes", 0) > size]

        source = await admin.save_file("game/secret/plan", Random(1).randbytes(100_000))
        await cluster.wait_until_converged()
        source_holders = await list_nodes_above(admin.token, 50_000)
        assert source_holders
        entry = {"path": "game/ada/plan", "source": {"base": {"version": get_reference(source)}}}
        reply = await send_json(admin, "POST", "/v1/changes", entries=[entry])
        user = await create_user(admin, write=["game/ada/"])
        parents = reply.get_json(201)["versions"]
        await user.save_file(entry["path"], Random(2).randbytes(MIB), parents)
        await cluster.wait_until_converged()
        edit_holders = await list_nodes_above(user.token, MIB)
    assert set(edit_holders).isdisjoint(source_holders)


@expect_failure("the silent node may have the content from an earlier attempt")
async def test_full_storage_key_refuses_a_content_while_a_node_is_silent():
    async with open_setup("--set", f"limits.storage_key_bytes_max={MIB}", sites=3) as cluster:
        client = cluster.nodes[0].client
        base = await client.save_file("game/base", Random(1).randbytes(MIB + 1000))
        await cluster.wait_until_converged()
        content = Random(2).randbytes(30_000)
        header = {"path": "game/new", "base": {"version": get_reference(base)}}
        frames = [(header | {"hash": compute_hash(content)}, content)]
        assert (await stage_contents(client, frames))[0]["failure"]["error"] == "too_large"
        cluster.kill_nodes(cluster.nodes[2:])
        (result,) = await stage_contents(client, frames)
    assert "receipt" not in result
