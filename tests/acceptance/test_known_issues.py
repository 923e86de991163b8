"""Expected failures, one for each of the README's known issues that no other test shows.

Only the assertion after `open_setup` may fail. When a bug is fixed, move its test to its area.
"""

from contextlib import asynccontextmanager, suppress
from random import Random

import pytest
from aiohttp import web

from cluster import Client, build_target
from operations import MIB, create_user, get_reference, open_dev, run_cli, send_json
from test_purge import open_intercepting_proxy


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


def measure_temporary_bytes(node):
    """Return the total size of the unlinked files that node has open."""
    sizes = {}
    for descriptor in (node.process.directory / "fd").iterdir():
        with suppress(FileNotFoundError):
            if (status := descriptor.stat()).st_nlink == 0:
                sizes[status.st_ino] = status.st_size
    return sum(sizes.values())


@expect_failure("the cache counts an eighth of an encoding in a temporary file, or 4 MiB")
async def test_cached_encodings_are_within_content_cache_bytes():
    cache_bytes = 32 * MIB
    async with open_setup(f"--set=content_cache_bytes={cache_bytes}") as cluster:
        node = cluster.nodes[0]
        content = Random(1).randbytes(32 * MIB)
        version = await node.client.save_file("game/a", content)
        prefixes = (content[: size_mib * MIB] for size_mib in (17, 18, 19, 20))
        bases = [await node.client.save_file("game/a", prefix, [version]) for prefix in prefixes]
        await cluster.wait_until_converged()
        sizes = []
        for base in bases:
            target = build_target("delta", "game/a", version=version["id"], base=base["id"])
            reply = await node.client.send_request("GET", target)
            assert reply.status == 200, reply
            sizes.append(measure_temporary_bytes(node))
    assert max(sizes) <= cache_bytes, sizes


@expect_failure("only the configuration directory has the selection of a purge that no site stored")
async def test_purge_that_is_repeated_on_another_machine_keeps_a_later_version(tmp_path):
    # The second failure ends the retries.
    failures = iter([(504, "outcome_unknown"), (400, "invalid_request")])

    async def fail_purge(request):
        if (request.method, request.path) != ("POST", "/v1/purges"):
            return None
        status, code = next(failures)
        return web.json_response({"error": code, "message": "injected"}, status=status)

    async def run_purge(client, machine_name, expected_status):
        await run_cli(
            client,
            *("purge", "game/config", "--yes"),
            expected_status=expected_status,
            DELTASTORE_CONFIG_DIR=str(tmp_path / machine_name),
            DELTASTORE_DISCOVER_NODES="false",
        )

    async with open_setup() as cluster:
        admin = cluster.nodes[0].client
        leaked = await admin.save_file("game/config", b"secret")
        async with open_intercepting_proxy(admin, fail_purge) as proxy:
            await run_purge(proxy, "first", expected_status=4)
        clean = await admin.save_file("game/config", b"clean", [leaked])
        await run_purge(admin, "second", expected_status=0)
        reply = await admin.read_file(clean["path"], clean["id"])
        assert reply.status in (200, 410), reply
    assert reply.body == b"clean"


@expect_failure("init at the former path of a workspace looks like a rebuild of its state")
async def test_init_at_the_former_path_leaves_the_locks_to_the_moved_workspace(tmp_path):
    workspace = tmp_path / "workspace"
    async with open_setup() as cluster:
        admin = cluster.nodes[0].client
        await admin.save_file("game/a.map", b"first")
        await run_cli(admin, "clone", "game", workspace)
        await run_cli(admin, "lock", "a.map", cwd=workspace)
        await cluster.wait_until_converged()
        moved_workspace = workspace.rename(tmp_path / "moved")
        assert (await run_cli(admin, "status", cwd=moved_workspace))["locked"] == ["a.map"]
        workspace.mkdir()
        await run_cli(admin, "init", "game", cwd=workspace)
        await run_cli(admin, "sync", cwd=workspace)
        locked_paths = (await run_cli(admin, "status", cwd=workspace))["locked"]
    assert locked_paths == []
