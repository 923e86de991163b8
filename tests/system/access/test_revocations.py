"""A confirmed revocation or purge holds after restarts and restores, and with wrong clocks."""

import asyncio
import json
import os
import subprocess
from random import Random

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from cluster import Client, build_target, find_binary, wait_until
from failures.test_disks import configure_disks, create_disks, wait_for_disks
from farms.mounts import run_program
from faults import create_clock_variables, pause_until_down, restart_with_clock_offset
from operations import create_user, open_dev, run_cli, send_json

REPRESENTATION = {"Prefer": "return=representation"}


def connect_user(user, node):
    return Client(user.session, node.client.url, user.token)


async def get_statuses(cluster, user):
    clients = [connect_user(user, node) for node in cluster.nodes]
    return {(await client.send_request("GET", "/v1/whoami")).status for client in clients}


async def wipe_cluster(cluster):
    cluster.kill_nodes(cluster.nodes)
    cluster.wipe_nodes(cluster.nodes)
    cluster.restart_nodes(cluster.nodes)
    await cluster.wait_until_ready()


async def test_restarted_site_keeps_the_records_that_the_only_reachable_site_lacks():
    async with open_dev(sites=3) as cluster:
        first, lagging, restarted = cluster.nodes
        admin = restarted.client
        user = await create_user(admin, read=[""])
        version = await admin.save_file("game/key", b"secret")
        await cluster.wait_until_converged()
        await pause_until_down(cluster, lagging)
        await admin.send_request("DELETE", "/v1/user-tokens/ada")
        reply = await send_json(
            admin, "POST", "/v1/purges", path="game/key", versions=[version["id"]]
        )
        assert list(reply.get_json(201)["unconfirmed_nodes"]) == [lagging.site]
        (await send_json(admin, "PUT", "/v1/tags/release", prefix="game/")).get_json(201)
        cluster.kill_nodes([first, restarted])
        cluster.restart_nodes([restarted])
        assert (await admin.get_status())["state"] == "catching_up"
        cluster.resume_nodes([lagging])
        target = build_target("files", "game/key", version=version["id"])
        replies = await asyncio.gather(
            user.send_request("GET", "/v1/whoami"), admin.send_request("GET", target)
        )
        assert [reply.status for reply in replies] == [401, 410]
        (await admin.send_once("GET", "/v1/tags")).check_error(503, "unavailable")


async def test_node_with_an_empty_disk_lets_no_revoked_token_mark_a_site_lost():
    async with open_dev(sites=3) as cluster:
        wiped, *others = cluster.nodes
        token = await run_cli(wiped.client, "token", "create", "--user", "ada", "--admin")
        user = Client(cluster.session, wiped.client.url, token["token"])
        await run_cli(wiped.client, "token", "revoke", token["id"])
        await cluster.wait_until_converged()
        cluster.kill_nodes([wiped])
        cluster.wipe_nodes([wiped])
        cluster.pause_nodes(others)
        cluster.restart_nodes([wiped])
        await wiped.client.get_status()
        body = json.dumps(
            {"operation": "mark_lost", "site": others[1].site, "force": False}
        ).encode()
        (await user.send_once("POST", "/v1/membership", body)).check_error(503, "unavailable")
        cluster.resume_nodes(others)
        (await user.send_request("POST", "/v1/membership", body)).check_error(
            401, "unauthenticated"
        )
        layout = (await others[0].client.send_request("GET", "/v1/layout")).get_json()["layout"]
        assert {site["state"] for site in layout["sites"]} == {"active"}


async def test_revocation_at_a_lagging_site_with_a_slow_clock_covers_every_token_of_the_user():
    async with open_dev("--wan-rtt-ms", "80", sites=3) as cluster:
        first, _, slow = cluster.nodes
        await restart_with_clock_offset(cluster, slow, -600)
        await pause_until_down(cluster, slow)
        user = await create_user(first.client, read=[""])
        cluster.resume_nodes([slow])
        reply = await slow.client.send_request(
            "DELETE", "/v1/user-tokens/ada", None, REPRESENTATION
        )

        async def find_unconfirmed_nodes():
            nonlocal reply
            if not (nodes := reply.get_json()["unconfirmed_nodes"]):
                return None
            reply = await slow.client.send_request(
                "DELETE", "/v1/user-tokens/ada", None, REPRESENTATION
            )
            return repr(nodes)

        await wait_until(find_unconfirmed_nodes)
        assert await get_statuses(cluster, user) == {401}


async def test_removed_node_is_unhealthy_and_serves_no_file():
    async with open_dev(nodes=4) as cluster:
        admin, removed = cluster.nodes[0].client, cluster.sites[0][3]
        await admin.save_file("game/file", b"content")
        await run_cli(admin, "node", "remove", removed.name)
        epoch = (await run_cli(admin, "cluster", "status", "--wait", "90"))["layout"]["epoch"]
        await wait_until(lambda: cluster.find_status_problem([removed], epoch=epoch))
        for target in ("/healthz", "/v1/files/game/file"):
            (await removed.client.send_once("GET", target)).check_error(503, "unavailable")


async def test_restore_revokes_the_tokens_of_a_node_with_a_fast_clock(tmp_path):
    async with open_dev() as cluster:
        admin, fast = cluster.nodes[0].client, cluster.nodes[1]
        await restart_with_clock_offset(cluster, fast, 3600)
        early = await create_user(fast.client, "early")
        await run_cli(admin, "backup", "create", tmp_path / "backup")
        late = await create_user(fast.client, "late")
        unrecorded = await create_token_with_fast_clock(cluster)
        await wipe_cluster(cluster)
        await run_cli(admin, "backup", "restore", tmp_path / "backup")
        assert await get_statuses(cluster, unrecorded) == {401}
        users = (early, late, admin, await create_user(admin, "late"))
        assert [await get_statuses(cluster, user) for user in users] == [{401}, {401}, {200}, {200}]
        tokens = (await admin.send_request("GET", "/v1/tokens")).get_json()["tokens"]
        assert {t["grant"]["user"]: t["revoked"] for t in tokens} == {"early": True, "late": False}


async def test_second_restore_keeps_its_own_token_and_revokes_that_of_the_first(tmp_path):
    async with open_dev() as cluster:
        admin, backup = cluster.nodes[0].client, tmp_path / "backup"
        token = await run_cli(admin, "token", "create", "--user", "operator", "--admin")
        operator = Client(cluster.session, admin.url, token["token"])
        for client in (operator, admin):
            await run_cli(operator, "backup", "create", backup)
            await wipe_cluster(cluster)
            await run_cli(client, "backup", "restore", backup)
        assert [await get_statuses(cluster, user) for user in (admin, operator)] == [{200}, {401}]


async def test_restore_refuses_a_token_that_the_backup_revokes(tmp_path):
    async with open_dev() as cluster:
        admin, backup = cluster.nodes[0].client, tmp_path / "backup"
        token = await run_cli(admin, "token", "create", "--user", "ada", "--admin")
        await run_cli(admin, "token", "revoke", "--user", "ada")
        await run_cli(admin, "backup", "create", backup)
        await wipe_cluster(cluster)
        user = Client(cluster.session, admin.url, token["token"])
        refusal = await run_cli(user, "backup", "restore", backup, expected_status=1)
        assert "revocation of this token" in refusal["message"]
        assert (await admin.send_request("GET", "/v1/list")).get_json()["files"] == []


async def test_late_repetition_of_a_revocation_covers_no_newer_token():
    async with open_dev() as cluster:
        first, second = (node.client for node in cluster.nodes)
        request = ("DELETE", "/v1/user-tokens/ada", None, {"Idempotency-Key": "revocation"})
        old = await create_user(first)
        assert (await first.send_request(*request)).status == 204
        new = await create_user(first)
        assert (await second.send_request(*request)).status == 204
        assert [await get_statuses(cluster, user) for user in (old, new)] == [{401}, {200}]


async def replace_secret(cluster):
    """Restart the nodes with another secret, and give their clients a new token."""
    await cluster.wait_until_converged()
    cluster.kill_nodes(cluster.nodes)
    directory = cluster.directory / "cluster"
    for path in directory.rglob("cluster.secret"):
        path.write_text("ab" * 32)
    arguments = ("--dir", directory, "--user", "admin", "--admin", "--write", "")
    token = (await run_cli(None, "token", "create", *arguments))["token"]
    for node in cluster.nodes:
        node.client = Client(cluster.session, node.client.url, token)
    cluster.restart_nodes(cluster.nodes)
    await cluster.wait_until_converged()


async def test_token_of_a_replaced_secret_is_listed_as_revoked():
    async with open_dev() as cluster:
        await create_user(cluster.nodes[0].client, "old")
        await replace_secret(cluster)
        await create_user(cluster.nodes[0].client, "new")
        tokens = (await run_cli(cluster.nodes[0].client, "token", "list"))["tokens"]
        assert {t["grant"]["user"]: t["revoked"] for t in tokens} == {"old": True, "new": False}


async def test_content_disk_that_was_absent_while_the_secret_was_replaced_is_accepted(tmp_path):
    async with open_dev() as cluster:
        node, disks = cluster.nodes[0], create_disks(tmp_path, ["kept", "absent"])
        await cluster.wait_until_converged()
        for configured in (disks, disks[:1]):
            configure_disks(node, configured)
            await wait_for_disks(node, configured)
        await replace_secret(cluster)

        async def find_unused_index():
            sessions = list(cluster.directory.rglob("index*.session"))
            return repr(sessions) if len(sessions) > 1 else None

        await wait_until(find_unused_index)
        configure_disks(node, disks)
        await wait_for_disks(node, disks)


async def test_status_names_a_node_that_has_not_heard_of_a_purge():
    async with open_dev() as cluster:
        admin = cluster.nodes[0].client
        await cluster.wait_until_converged()
        document = (await admin.send_request("GET", "/v1/cluster")).get_json()
        informed, uninformed = document["nodes"]
        informed["status"] |= {"purged_count": 1, "erased_count": 1}

        async def reply_status(request):
            if request.path == "/v1/cluster":
                return web.json_response(document)
            return web.json_response((await admin.send_request("GET", request.path)).get_json())

        async with RawTestServer(reply_status) as server:
            mock = Client(cluster.session, f"http://127.0.0.1:{server.port}", admin.token)
            problems = (
                await run_cli(mock, "cluster", "status", DELTASTORE_DISCOVER_NODES="false")
            )["problems"]
        assert f"node {uninformed['name']} has erased 0 of 1 purged contents" in problems


async def test_repeated_edit_of_a_copy_is_the_same_version_after_the_secret_is_replaced():
    async with open_dev() as cluster:
        admin = cluster.nodes[0].client
        source = await admin.save_file("game/draft", b"draft")
        target = build_target(
            "files", "game/copy", copy_path="game/draft", copy_version=source["id"]
        )
        copy = (await admin.send_request("PUT", target, b"")).get_json(201)
        target = build_target("files", "game/copy", parent=copy["id"])
        request = ("PUT", target, b"edit", {"Idempotency-Key": "edit"})
        edit = (await admin.send_request(*request)).get_json(201)
        await replace_secret(cluster)
        repetition = (await cluster.nodes[1].client.send_request(*request)).get_json(201)
        assert repetition["id"] == edit["id"]


ADMIN_ISSUE = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="an admin must be able to diagnose such a node"
)


@pytest.mark.parametrize("is_admin", [False, pytest.param(True, marks=ADMIN_ISSUE)])
async def test_node_with_an_empty_disk_shows_its_status_to_no_revoked_token(is_admin):
    async with open_dev() as cluster:
        wiped = cluster.nodes[0]
        user = await (sign_token(cluster) if is_admin else create_user(wiped.client))
        await run_cli(wiped.client, "token", "revoke", user.token)
        cluster.kill_nodes(cluster.nodes)
        cluster.wipe_nodes([wiped])
        cluster.restart_nodes([wiped])
        await wiped.client.get_status()
        assert (await user.send_once("GET", "/v1/status")).status != 200


async def create_token_with_fast_clock(cluster):
    arguments = ("token", "create", "--dir", cluster.directory / "cluster", "--user", "ada")
    token = await run_cli(None, *arguments, **create_clock_variables(600))
    return Client(cluster.session, cluster.nodes[0].client.url, token["token"])


async def test_revocation_covers_an_unrecorded_token_of_the_same_fast_clock():
    async with open_dev() as cluster:
        admin = cluster.nodes[0].client
        users = [await create_user(admin), await create_token_with_fast_clock(cluster)]
        await run_cli(admin, "token", "revoke", "--user", "ada", **create_clock_variables(600))
        users.append(await create_user(admin))
        assert [await get_statuses(cluster, user) for user in users] == [{401}, {401}, {200}]


async def test_revocation_covers_an_unrecorded_token_that_is_ahead_of_every_other_clock():
    async with open_dev() as cluster:
        user = await create_token_with_fast_clock(cluster)
        await cluster.nodes[0].client.send_request("DELETE", "/v1/user-tokens/ada")
        assert await get_statuses(cluster, user) == {401}


async def test_unrecorded_token_is_valid_exactly_between_two_revocations_with_any_clocks():
    async with open_dev() as cluster:
        admin = cluster.nodes[0].client
        await create_user(admin)
        await run_cli(admin, "token", "revoke", "--user", "ada", **create_clock_variables(3600))
        for offset_s in (-600, 7200):
            arguments = ("token", "create", "--dir", cluster.directory / "cluster", "--user", "ada")
            token = await run_cli(None, *arguments, **create_clock_variables(offset_s))
            user = Client(cluster.session, admin.url, token["token"])
            assert await get_statuses(cluster, user) == {200}
            await run_cli(admin, "token", "revoke", "--user", "ada")
            assert await get_statuses(cluster, user) == {401}


async def test_revocation_covers_a_token_that_a_fast_clock_signed_without_any_node():
    async with open_dev() as cluster:
        cluster.kill_nodes(cluster.nodes)
        user = await create_token_with_fast_clock(cluster)
        cluster.restart_nodes(cluster.nodes)
        await cluster.wait_until_converged()
        await cluster.nodes[0].client.send_request("DELETE", "/v1/user-tokens/ada")
        assert await get_statuses(cluster, user) == {401}


async def sign_token(cluster, user="ada"):
    arguments = ("--dir", cluster.directory / "cluster", "--user", user, "--admin", "--read", "")
    token = await run_cli(None, "token", "create", *arguments)
    return Client(cluster.session, cluster.nodes[0].client.url, token["token"])


async def test_token_that_was_signed_without_any_node_is_of_the_first_generation():
    async with open_dev() as cluster:
        await cluster.nodes[0].client.send_request("DELETE", "/v1/user-tokens/ada")
        await cluster.wait_until_converged()
        cluster.kill_nodes(cluster.nodes)
        users = [await sign_token(cluster, name) for name in ("ada", "bob")]
        cluster.restart_nodes(cluster.nodes)
        await cluster.wait_until_converged()
        users.append(await sign_token(cluster))
        assert [await get_statuses(cluster, user) for user in users] == [{401}, {200}, {200}]


async def test_revocation_of_the_admin_spares_the_first_token_of_a_new_secret():
    async with open_dev() as cluster:
        operator = await sign_token(cluster, "operator")
        await operator.send_request("DELETE", "/v1/user-tokens/admin")
        for node in cluster.nodes:
            node.client = connect_user(operator, node)
        await replace_secret(cluster)
        assert await get_statuses(cluster, cluster.nodes[0].client) == {200}


async def test_token_of_a_formerly_revoked_user_restores_and_can_be_revoked_again(tmp_path):
    async with open_dev() as cluster:
        admin = cluster.nodes[0].client
        await admin.send_request("DELETE", "/v1/user-tokens/ada")
        await run_cli(admin, "backup", "create", tmp_path)
        await wipe_cluster(cluster)
        user = await sign_token(cluster)
        await run_cli(user, "backup", "restore", tmp_path)
        other = await sign_token(cluster, "bob")
        assert [await get_statuses(cluster, client) for client in (user, other)] == [{200}, {200}]
        await other.send_request("DELETE", "/v1/user-tokens/ada")
        assert await get_statuses(cluster, user) == {401}


async def test_restore_revokes_a_generation_that_a_fast_clock_began_after_the_backup(tmp_path):
    async with open_dev() as cluster:
        admin, fast = cluster.nodes[0].client, cluster.nodes[1]
        await run_cli(admin, "backup", "create", tmp_path)
        await restart_with_clock_offset(cluster, fast, 3600)
        await fast.client.send_request("DELETE", "/v1/user-tokens/ada")
        user = await sign_token(cluster)
        assert await get_statuses(cluster, user) == {200}
        await wipe_cluster(cluster)
        await run_cli(admin, "backup", "restore", tmp_path)
        assert await get_statuses(cluster, user) == {401}


async def test_late_attempt_of_the_revoke_command_covers_no_newer_token():
    async with open_dev() as cluster:
        admin, targets = cluster.nodes[0].client, []

        async def forward_request(request):
            targets.extend([request.path_qs] * (request.method == "DELETE"))
            reply = await admin.send_request(request.method, request.path_qs, None, REPRESENTATION)
            return web.json_response(body=reply.body, status=reply.status)

        old = await create_user(admin)
        async with RawTestServer(forward_request) as server:
            proxy = Client(cluster.session, f"http://127.0.0.1:{server.port}", admin.token)
            arguments = ("token", "revoke", "--user", "ada")
            await run_cli(proxy, *arguments, DELTASTORE_DISCOVER_NODES="false")
        new = await create_user(admin)
        assert (await admin.send_request("DELETE", targets[0])).status == 204
        assert [await get_statuses(cluster, user) for user in (old, new)] == [{401}, {200}]
        reply = await admin.send_request("DELETE", "/v1/user-tokens/ada?until=9000-01-01T00:00:00Z")
        reply.check_error(400, "invalid_request")


async def test_revocation_at_a_node_with_a_slow_clock_covers_an_unrecorded_token():
    async with open_dev() as cluster:
        slow, directory = cluster.nodes[0], cluster.directory / "cluster"
        await restart_with_clock_offset(cluster, slow, -600)
        token = await run_cli(None, "token", "create", "--dir", directory, "--user", "ada")
        await slow.client.send_request("DELETE", "/v1/user-tokens/ada")
        user = Client(cluster.session, slow.client.url, token["token"])
        assert await get_statuses(cluster, user) == {401}


async def test_fast_clock_of_another_node_revokes_no_later_token():
    async with open_dev(sites=3) as cluster:
        admin, directory = cluster.nodes[0].client, cluster.directory / "cluster"
        old = await create_user(admin)
        await restart_with_clock_offset(cluster, cluster.nodes[2], 3600)
        await cluster.wait_until_converged()
        await run_cli(admin, "token", "revoke", "--user", "ada")
        token = await run_cli(None, "token", "create", "--dir", directory, "--user", "ada")
        new = Client(cluster.session, admin.url, token["token"])
        assert [await get_statuses(cluster, user) for user in (old, new)] == [{401}, {200}]


async def test_user_revocation_is_confirmed_after_a_slow_transfer_of_the_token_records():
    async with open_dev("--wan-mbit-s", "2", sites=3) as cluster:
        admin, random = cluster.nodes[0].client, Random(1)
        # The records total 1 MB for each of two sites, which takes 8 s at 2 Mbit/s.
        for _ in range(200):
            prefixes = [f"game/{random.randbytes(100).hex()}" for _ in range(24)]
            user = await create_user(admin, read=prefixes)
        await cluster.wait_until_converged()

        async def find_unconfirmed_nodes():
            reply = await admin.send_request("DELETE", "/v1/user-tokens/ada", None, REPRESENTATION)
            nodes = reply.get_json()["unconfirmed_nodes"]
            return repr(nodes) if nodes else None

        await wait_until(find_unconfirmed_nodes)
        assert await get_statuses(cluster, user) == {401}


@pytest.mark.parametrize("random_id", [0, 7])
async def test_node_that_was_rebuilt_in_a_later_epoch_starts_with_a_new_secret(random_id):
    """A cluster that an earlier release created has random_id=0."""
    async with open_dev() as cluster:
        await run_cli(cluster.nodes[0].client, "site", "rejoin", "b")
        layout = (await run_cli(cluster.nodes[0].client, "cluster", "status", "--wait", "90"))[
            "layout"
        ]
        cluster.kill_nodes(cluster.nodes)
        cluster.wipe_nodes(cluster.nodes)
        for path in cluster.directory.glob("cluster/*/layout.json"):
            path.write_text(json.dumps(layout | {"random_id": random_id}))
        cluster.restart_nodes(cluster.nodes)
        version = await cluster.nodes[0].client.save_file("game/a", b"content")
        await replace_secret(cluster)
        for node in cluster.nodes:
            assert (await node.client.get_status())["epoch"] > 1
            await node.client.check_version(version)


@pytest.mark.parametrize("replaces_secret", [False, True])
async def test_node_starts_after_another_has_spread_the_layout_id_of_new_keys(replaces_secret):
    async with open_dev() as cluster:
        reinstalled, other = cluster.nodes
        version = await other.client.save_file("game/a", b"content")
        cluster.kill_nodes([reinstalled])
        cluster.wipe_nodes([reinstalled])
        path = cluster.directory / "cluster/a1/layout.json"
        path.write_text(json.dumps(json.loads(path.read_text()) | {"random_id": 7}))
        cluster.restart_nodes([reinstalled])
        await cluster.wait_until_converged()
        await run_cli(reinstalled.client, "site", "rejoin", "b")
        await run_cli(reinstalled.client, "cluster", "status", "--wait", "90")
        # This save syncs the new epoch.
        await other.client.save_file("game/b", b"content")
        if replaces_secret:
            await replace_secret(cluster)
        else:
            cluster.kill_nodes([other])
            cluster.restart_nodes([other])
        await other.client.check_version(version)


async def test_commands_name_a_silent_site_also_for_an_unlisted_token_and_when_it_is_lost():
    async with open_dev(sites=3) as cluster:
        admin = cluster.nodes[0].client
        user = await create_user(admin)
        await admin.save_file("game/key", b"secret")
        await cluster.wait_until_converged()
        cluster.kill_nodes(cluster.sites[2])
        for argument in ("--user=unlisted", "0" * 32):
            report = await run_cli(admin, "token", "revoke", argument, expected_status=4)
            assert report["unconfirmed_nodes"]["c"] == ["c1"]
        await run_cli(admin, "site", "mark-lost", "c", "--yes")
        await run_cli(admin, "cluster", "status", "--wait", "90")
        environment = os.environ | {"DELTASTORE_URL": admin.url, "DELTASTORE_TOKEN": admin.token}
        for arguments in [("token", "revoke", user.token), ("purge", "game/key", "--yes")]:
            command = [find_binary(), *arguments]
            result = await asyncio.to_thread(
                subprocess.run, command, env=environment, capture_output=True, check=True
            )
            assert b"site c is marked lost" in result.stderr


async def test_revocation_names_a_node_that_was_removed_as_dead():
    async with open_dev(nodes=3) as cluster:
        admin = cluster.nodes[0].client
        cluster.kill_nodes([cluster.sites[0][2]])
        await run_cli(admin, "node", "remove", "a3", "--dead")
        variables = (f"DELTASTORE_URL={admin.url}", f"DELTASTORE_TOKEN={admin.token}")
        await create_user(admin)
        output = run_program("env", *variables, find_binary(), "token", "revoke", "--user", "ada")
        assert "a removed node (a3)" in output


async def test_user_revocation_sends_no_other_token_records_between_the_sites():
    async with open_dev(sites=3) as cluster:
        admin, random = cluster.nodes[0].client, Random(1)
        # The records total 500 KB at each site.
        for _ in range(100):
            prefixes = [f"game/{random.randbytes(100).hex()}" for _ in range(24)]
            user = await create_user(admin, read=prefixes)
        await cluster.wait_until_converged()
        initial_bytes = await cluster.sum_status_field("wan_bytes_sent")
        reply = await admin.send_request("DELETE", "/v1/user-tokens/ada", None, REPRESENTATION)
        assert reply.get_json()["unconfirmed_nodes"] == {}
        assert await cluster.sum_status_field("wan_bytes_sent") - initial_bytes < 150_000
        assert await get_statuses(cluster, user) == {401}
