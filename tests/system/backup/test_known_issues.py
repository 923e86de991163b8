"""Expected failures, one for each of the README's known issues that no other test shows.

Only the assertion after `open_setup` may fail. When a bug is fixed, move its test to its area.
"""

import asyncio
from contextlib import asynccontextmanager, suppress
from random import Random

import pytest

from access.test_revocations import create_token_with_fast_clock, get_statuses
from backup.test_backup import restore_in_place
from backup.test_restore_history import abandon_last_site
from cluster import Client, compute_hash, wait_until
from operations import MIB, create_user, get_reference, open_dev, run_cli, send_json, stage_contents

# The first page of partition 0, as `backup create` asks for it.
LOG_EXPORT_REQUEST = ("POST", "/v1/backup/log", bytes(2))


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


@expect_failure("only the lost cluster knew a purge through HTTP")
async def test_restore_does_not_serve_a_content_that_was_purged_after_the_backup(tmp_path):
    async with open_setup() as cluster:
        admin = cluster.nodes[0].client
        version = await admin.save_file("game/key", b"secret")
        await run_cli(admin, "backup", "create", tmp_path / "backup")
        purge = {"path": version["path"], "versions": [version["id"]]}
        (await send_json(admin, "POST", "/v1/purges", **purge)).get_json(201)
        await restore_in_place(cluster, tmp_path / "backup")
        reply = await admin.read_file(version["path"], version["id"])
    assert reply.body != b"secret"


async def test_restore_revokes_a_token_that_a_fast_clock_signed_without_any_node(tmp_path):
    async with open_setup() as cluster:
        await run_cli(cluster.nodes[0].client, "backup", "create", tmp_path)
        cluster.kill_nodes(cluster.nodes)
        user = await create_token_with_fast_clock(cluster)
        await restore_in_place(cluster, tmp_path)
        statuses = await get_statuses(cluster, user)
    assert statuses == {401}


async def test_abandoned_site_refuses_a_token_that_was_revoked_after_the_restore(tmp_path):
    async with open_setup(sites=3) as cluster:
        admin, abandoned = cluster.nodes[0].client, cluster.nodes[2]
        token = (await run_cli(admin, "token", "create", "--user", "ada", "--admin"))["token"]
        await run_cli(admin, "backup", "create", tmp_path)
        await abandon_last_site(cluster, tmp_path)
        cluster.restart_nodes([abandoned])
        await wait_until(lambda: cluster.find_status_problem([abandoned], is_abandoned=True))
        await run_cli(admin, "token", "revoke", token)
        user = Client(cluster.session, abandoned.client.url, token)
        reply = await user.send_request(*LOG_EXPORT_REQUEST)
        assert reply.status in (200, 401), reply
    assert reply.status == 401


@expect_failure("the emptied nodes adopt the restored history, so the third has no quorum")
async def test_abandoned_site_with_two_emptied_replicas_can_be_backed_up(tmp_path):
    async with open_setup(sites=3, nodes=3) as cluster:
        kept, *emptied = cluster.sites[2]
        await run_cli(cluster.nodes[0].client, "backup", "create", tmp_path)
        await cluster.nodes[0].client.save_file("game/a", b"content")
        await abandon_last_site(cluster, tmp_path)
        cluster.wipe_nodes(emptied)
        cluster.restart_nodes(cluster.sites[2])
        await wait_until(lambda: cluster.find_status_problem([kept], is_abandoned=True))
        reply = None
        with suppress(TimeoutError):
            reply = await asyncio.wait_for(kept.client.send_request(*LOG_EXPORT_REQUEST), 8)
    assert reply is not None and reply.status == 200


@expect_failure("only the first process on an empty data directory may become the added node")
async def test_emptied_machine_that_restarts_before_its_addition_becomes_the_new_node():
    async with open_setup(nodes=3) as cluster:
        admin, former = cluster.nodes[0].client, cluster.sites[0][2]
        await run_cli(admin, "node", "remove", "a3")
        await run_cli(admin, "cluster", "status", "--wait", "90")
        cluster.kill_nodes([former])
        cluster.wipe_nodes([former])
        cluster.restart_nodes([former])

        async def find_absent_flag():
            return None if (former.data_directory / "has-served").exists() else "no flag"

        # A fix may omit this file.
        with suppress(TimeoutError):
            await wait_until(find_absent_flag, 60)
        cluster.kill_nodes([former])
        cluster.restart_nodes([former])
        await run_cli(admin, "node", "add", "a3", "--dir", cluster.directory / "cluster")

        async def find_membership_problem():
            reply = await former.client.send_once("GET", "/healthz")
            return None if reply.status == 200 else repr(reply)

        is_member = False
        with suppress(TimeoutError):
            await wait_until(find_membership_problem, 5)
            is_member = True
    assert is_member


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
