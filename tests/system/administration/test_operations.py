"""Revocation, overload and shutdown. Each test has its own cluster."""

import asyncio
import json
import signal

from cluster import (
    NO_RESPONSE,
    Client,
    build_target,
    gather_results,
    wait_until,
)
from operations import (
    MIB,
    open_dev,
    read_metric,
    run_cli,
    start_request,
)


async def wait_for_status(client: Client, target: str, expected_status: int) -> None:
    async def find_problem() -> str | None:
        reply = await client.send_once("GET", target)
        return None if reply.status == expected_status else repr(reply)

    await wait_until(find_problem)


async def wait_for_metric(client: Client, name: str, expected: int) -> None:
    async def find_problem() -> str | None:
        value = await read_metric(client, name)
        return None if value == expected else f"{name}={value}"

    await wait_until(find_problem)


async def test_revocation_reaches_every_node_and_survives_an_old_disk() -> None:
    async with open_dev("--set", "limits.revocation_interval_ms=100") as cluster:
        first, second = cluster.nodes
        token = await run_cli(first.client, "token", "create", "--user", "ada", "--read", "")
        users = [Client(cluster.session, n.client.url, token["token"]) for n in cluster.nodes]
        assert (await users[1].send_request("GET", "/v1/whoami")).get_json()["id"] == token["id"]
        cluster.kill_nodes([second])
        cluster.back_up_nodes([second])
        cluster.restart_nodes([second])
        await cluster.wait_until_converged()
        await run_cli(first.client, "token", "revoke", token["token"])
        (await users[0].send_once("GET", "/v1/list")).check_error(401, "unauthenticated")
        await wait_for_status(users[1], "/v1/list", 401)

        cluster.kill_nodes([second])
        cluster.restore_nodes([second])
        cluster.pause_nodes([first])
        cluster.restart_nodes([second])
        assert (await second.client.get_status())["state"] == "catching_up"
        (await users[1].send_once("GET", "/v1/whoami")).check_error(503, "unavailable")
        assert (await users[1].send_once("GET", "/healthz")).status == 503
        cluster.resume_nodes([first])
        (await users[1].send_request("GET", "/v1/whoami")).check_error(401, "unauthenticated")


async def test_revoked_admin_is_refused_while_every_survivor_catches_up() -> None:
    async with open_dev(sites=3) as cluster:
        first, second, third = cluster.nodes
        token = await run_cli(first.client, "token", "create", "--user", "ada", "--admin")
        revoked = Client(cluster.session, first.client.url, token["token"])
        await run_cli(first.client, "token", "revoke", token["id"])
        await cluster.wait_until_converged()
        cluster.kill_nodes(cluster.nodes)
        cluster.wipe_nodes([first])
        cluster.restart_nodes([first, second])
        assert (await second.client.get_status())["state"] == "catching_up"
        # Only the disk of `second` has the revocation, and no replica can become ready.
        for target in ("/v1/status", "/v1/layout", "/v1/cluster", "/metrics"):
            await wait_for_status(revoked, target, 401)
        refusal = await run_cli(revoked, "site", "mark-lost", third.site, expected_status=1)
        assert refusal["error"] == "unauthenticated"
        refusal = await run_cli(first.client, "site", "mark-lost", third.site, expected_status=1)
        assert f"({first.name}, {second.name}); add --yes" in refusal["message"]
        await run_cli(first.client, "site", "mark-lost", third.site, "--yes")
        await cluster.wait_until_ready([first, second])


async def test_node_that_reaches_no_replica_shows_a_revoked_token_no_status() -> None:
    async with open_dev(nodes=4) as cluster:
        admin, statuses = cluster.nodes[0].client, []
        token = (await run_cli(admin, "token", "create", "--user", "ada"))["token"]
        await run_cli(admin, "token", "revoke", token)
        await cluster.wait_until_converged()
        cluster.kill_nodes(cluster.nodes)
        # One of the four nodes is no replica of the revocations.
        for node in cluster.sites[0]:
            cluster.restart_nodes([node])
            await wait_for_status(node.client, "/healthz", 503)
            revoked = Client(cluster.session, node.client.url, token)
            statuses.append((await revoked.send_once("GET", "/v1/status")).status)
            cluster.kill_nodes([node])
        assert 503 in statuses and set(statuses) <= {401, 503}


async def test_blocked_node_serves_reads_by_version() -> None:
    async with open_dev(sites=3) as cluster:
        first, second, third = cluster.nodes
        version = await first.client.save_file("assets/a", b"content")
        await cluster.wait_until_converged()
        cluster.kill_nodes([first, third])
        cluster.wipe_nodes([first])
        cluster.restart_nodes([first])
        await first.client.check_version(version)
        assert (await first.client.get_status())["state"] == "catching_up"
        await run_cli(first.client, "site", "mark-lost", third.site, "--yes")
        await cluster.wait_until_ready([first, second])


async def test_overload_is_refused_and_ends_with_its_cause() -> None:
    limits = ("save_count_max=2", "request_count_max=3", "body_idle_timeout_ms=600000")
    async with open_dev(*(f"--set=limits.{limit}" for limit in limits)) as cluster:
        client, target = cluster.nodes[0].client, build_target("files", "assets/a")
        version = await client.save_file("assets/a", b"content")
        async with (
            start_request(client, "PUT", target, 1) as first,
            start_request(client, "PUT", target, 1),
        ):
            await wait_for_metric(client, "requests_in_progress", 2)
            (await client.send_once("PUT", target, b"x")).check_error(503, "overloaded")
            await client.check_version(version)
            await wait_for_metric(client, "requests_in_progress", 2)
            async with start_request(client, "POST", "/v1/read", 1):
                await wait_for_metric(client, "requests_in_progress", 3)
                (await client.send_once("GET", target)).check_error(503, "overloaded")
                assert (await client.send_once("GET", "/v1/status")).status == 200
            await first.send_bytes(b"x")
            assert (await first.read_reply()).status == 201
        await wait_for_metric(client, "requests_in_progress", 0)
        await wait_for_metric(client, "request_memory_bytes", 0)
        assert len(await client.get_log("assets/a")) == 2


async def test_idle_bodies_and_uploads_expire() -> None:
    limits = ("body_idle_timeout_ms=200", "upload_idle_timeout_s=3", "upload_count_max=2")
    async with open_dev(*(f"--set=limits.{limit}" for limit in limits)) as cluster:
        client = cluster.nodes[0].client
        async with start_request(client, "PUT", "/v1/files/assets/a", 8 * MIB) as request:
            await request.send_bytes(bytes(MIB))
            (await request.read_reply()).check_error(503, "unavailable")
        assert await client.get_heads("assets/a") == []
        targets = [f"/v1/uploads/{index}?path=assets/a" for index in range(2)]
        replies = await gather_results(client.send_once("PUT", target) for target in targets)
        assert sorted(reply.status for reply in replies) == [200, 503]
        await wait_for_metric(client, "uploads", 0)


async def test_sigterm_finishes_the_save_in_progress() -> None:
    async with open_dev() as cluster:
        node = cluster.nodes[0]
        async with start_request(node.client, "PUT", "/v1/files/assets/a", 1) as request:
            await wait_for_metric(node.client, "requests_in_progress", 1)
            cluster.signal_nodes([node], signal.SIGTERM)
            await wait_for_status(node.client, "/healthz", NO_RESPONSE)
            await request.send_bytes(b"x")
            version = (await request.read_reply()).get_json(201)
        await cluster.nodes[1].client.check_version(version)


async def test_second_dev_leaves_the_running_one_alone() -> None:
    async with open_dev() as cluster:
        manifest = cluster.directory / "cluster" / "cluster.json"
        run = run_cli(None, "dev", "--dir", manifest.parent, expected_status=1)
        assert "another `deltastore dev`" in (await asyncio.wait_for(run, 60))["message"]
        assert len(json.loads(manifest.read_text())["nodes"]) == 2


async def test_status_waits_for_a_node_that_does_not_listen_yet() -> None:
    async with open_dev() as cluster:
        node = cluster.nodes[0]
        cluster.kill_nodes([node])
        await run_cli(node.client, "cluster", "status", "--wait", "1", expected_status=1)
        status = asyncio.create_task(run_cli(node.client, "cluster", "status", "--wait", "90"))
        await asyncio.sleep(4)  # Longer than the client's timeout for a first contact.
        cluster.restart_nodes([node])
        assert (await status)["problems"] == []
