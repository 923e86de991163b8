"""Revocation, overload, shutdown, TLS and the operator's commands. Each test has its own cluster."""

import asyncio
import json
import signal
import ssl
from pathlib import Path
from random import Random

import aiohttp

from cluster import (
    NO_RESPONSE,
    Client,
    Cluster,
    Json,
    Node,
    build_target,
    find_binary,
    gather_results,
    wait_until,
)
from operations import (
    MIB,
    TopologyWriter,
    open_dev,
    read_metric,
    run_cli,
    save_change,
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


async def wait_until_settled(client: Client) -> Json:
    """Return the layout once `cluster status` reports no problem."""
    return dict((await run_cli(client, "cluster", "status", "--wait", "90"))["layout"])


async def save_files(client: Client, depot: str) -> list[Json]:
    rng = Random(depot)
    return await save_change(client, {f"{depot}/{i}": rng.randbytes(3000) for i in range(40)})


def start_node(cluster: Cluster, config: str, url: str, token: str) -> Node:
    command, directory = [find_binary(), "node", "--config", config], Path(config).parent
    entry = {"name": directory.name, "site": directory.name[0], "url": url, "command": command}
    entry |= {"data_directory": directory / "data", "pid": cluster.spawn_process(command).pid}
    cluster.nodes.append(cluster.parse_node(entry, token))
    return cluster.nodes[-1]


async def add_node(cluster: Cluster, writer: TopologyWriter, kind: str, name: str) -> Node:
    """Add the node `name` with `node add`, or its site with `site add`, and start it."""
    admin, directory = cluster.nodes[0].client, cluster.directory / "cluster"
    writer.append_node(directory / "topology.toml", name)
    arguments = (kind, "add", name if kind == "node" else name[0], "--dir", directory)
    [config] = (await run_cli(admin, *arguments))["configs"]
    url = f"http://127.0.0.1:{writer.sockets[-2].getsockname()[1]}"
    return start_node(cluster, config, url, admin.token or "")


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


async def test_cluster_init_gives_a_cluster_that_serves_only_tls(tmp_path: Path) -> None:
    topology, writer = tmp_path / "input.toml", TopologyWriter()
    for name in ("a1", "b1"):
        writer.append_node(topology, name, "https = true")
    topology.write_bytes(b"\xef\xbb\xbf" + topology.read_bytes().replace(b"\n", b"\r\n"))
    arguments = ("cluster", "init", topology, "--dir", tmp_path / "cluster")
    created = await run_cli(None, *arguments)
    assert "already holds" in (await run_cli(None, *arguments, expected_status=1))["message"]
    token = Path(created["token_file"]).read_text().strip()
    assert Path(created["token_file"]).stat().st_mode & 0o077 == 0
    connector = aiohttp.TCPConnector(ssl=ssl.create_default_context(cafile=created["ca_file"]))
    async with aiohttp.ClientSession(connector=connector) as session:
        cluster = Cluster([], tmp_path.resolve(), session)
        try:
            first, second = (
                start_node(cluster, node["config"], node["url"], token).client
                for node in created["nodes"]
            )
            await cluster.wait_until_ready()
            await second.check_version(await first.save_file("a/b", Random(1).randbytes(MIB)))
            plain = Client(session, first.url.replace("https:", "http:"), token)
            assert (await plain.send_once("GET", "/v1/status")).status == NO_RESPONSE
            await run_cli(first, "cluster", "status", DELTASTORE_CA_FILE=created["ca_file"])
        finally:
            cluster.stop_processes()


async def test_nodes_are_added_and_removed_without_losing_a_version() -> None:
    async with open_dev(nodes=3) as cluster:
        admin, draining, dead = (node.client for node in cluster.sites[0])
        versions, writer = await save_files(admin, "assets"), TopologyWriter()
        added = await add_node(cluster, writer, "node", "a4")
        await wait_until_settled(admin)
        assert (await added.client.get_status())["content_bytes"] > 0
        versions += await save_files(draining, "later")
        await run_cli(admin, "node", "remove", "a2")
        await wait_until_settled(admin)
        await gather_results(map(dead.check_version, versions))
        cluster.kill_nodes(cluster.sites[0][1:])
        problems = (await run_cli(admin, "cluster", "status"))["problems"]
        assert any(problem.startswith("node a3 is unreachable") for problem in problems)
        await run_cli(admin, "node", "remove", "a3", "--dead")
        layout = await wait_until_settled(admin)
        assert [node["name"] for node in layout["sites"][0]["nodes"]] == ["a1", "a4"]
        cluster.kill_nodes(cluster.sites[1])
        await gather_results(map(added.client.check_version, versions))


async def test_rebalancing_evens_out_content_and_survives_a_restart() -> None:
    async with open_dev(nodes=4) as cluster:
        nodes, rng = cluster.sites[0], Random(1)
        admin = nodes[0].client
        versions = await save_change(admin, {"assets/large": rng.randbytes(100_000)})
        files = {f"assets/{index}": rng.randbytes(2000) for index in range(200)}
        versions += await save_change(admin, files)

        async def measure_imbalance() -> float:
            await wait_until_settled(admin)
            sizes: list[int] = [(await node.client.get_status())["content_bytes"] for node in nodes]
            return max(sizes) * len(sizes) / sum(sizes)

        assert await measure_imbalance() > 1.3
        await run_cli(admin, "site", "rebalance", "a")
        assert await measure_imbalance() < 1.1
        layout = await wait_until_settled(admin)
        assert (await run_cli(admin, "site", "rebalance", "a"))["epoch"] == layout["epoch"]
        refusal = await run_cli(admin, "site", "rebalance", "z", expected_status=1)
        assert "site=z" in refusal["message"]
        cluster.kill_nodes(cluster.nodes)
        cluster.restart_nodes(cluster.nodes)
        assert await wait_until_settled(admin) == layout
        cluster.kill_nodes(cluster.sites[1])
        await gather_results(map(admin.check_version, versions))


async def test_site_is_added_marked_lost_and_rejoins() -> None:
    async with open_dev() as cluster:
        (first, second), writer = cluster.nodes, TopologyWriter()
        versions = await save_files(first.client, "assets")
        added = await add_node(cluster, writer, "site", "c1")
        await wait_until_settled(first.client)
        cluster.kill_nodes([second])
        cluster.wipe_nodes([second])
        await run_cli(first.client, "site", "mark-lost", "b")
        layout = await wait_until_settled(first.client)
        assert [site["state"] for site in layout["sites"]] == ["active", "lost", "active"]
        versions += await save_files(added.client, "later")
        (await first.client.read_file("assets/0", "0" * 32)).check_error(404, "not_found")
        cluster.restart_nodes([second])
        await run_cli(first.client, "site", "rejoin", "b")
        layout = await wait_until_settled(first.client)
        assert [site["state"] for site in layout["sites"]] == ["active"] * 3
        cluster.kill_nodes([first, added])
        await gather_results(map(second.client.check_version, versions))


async def test_second_dev_leaves_the_running_one_alone() -> None:
    async with open_dev() as cluster:
        manifest = cluster.directory / "cluster" / "cluster.json"
        run = run_cli(None, "dev", "--dir", manifest.parent, expected_status=1)
        assert "another `deltastore dev`" in (await asyncio.wait_for(run, 60))["message"]
        assert len(json.loads(manifest.read_text())["nodes"]) == 2
