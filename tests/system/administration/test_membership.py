"""Installing a cluster and changing its nodes and sites, also during faults. Each test has its own cluster."""

import asyncio
import json
import os
import ssl
import subprocess
from pathlib import Path
from random import Random

import aiohttp
import pytest

from cluster import (
    NO_RESPONSE,
    Client,
    Cluster,
    Json,
    Node,
    Reply,
    build_target,
    find_binary,
    gather_results,
    wait_until,
)
from operations import MIB, TopologyWriter, open_dev, run_cli, save_change, send_json
from purge.test_purge import list_files_with, open_intercepting_proxy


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


async def wait_for_problem(client: Client, text: str) -> None:
    async def find_problem() -> str | None:
        problems = (await run_cli(client, "cluster", "status"))["problems"]
        return None if any(text in problem for problem in problems) else repr(problems)

    await wait_until(find_problem)


async def wait_until_replaced(node: Node) -> None:
    async def find_problem() -> str | None:
        # Only a node that has refused the epoch of its replacement gives this message.
        reply = await node.client.send_once("GET", "/healthz")
        return None if b"was removed and added again" in reply.body else repr(reply)

    await wait_until(find_problem)


async def send_position_request(node: Node, *, retries: bool = True) -> Reply:
    send = node.client.send_request if retries else node.client.send_once
    return await send("GET", build_target("position", prefix="assets/", change=1))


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
        epoch = (await wait_until_settled(admin))["epoch"]
        assert (await run_cli(admin, "node", "remove", "a2"))["epoch"] == epoch
        await run_cli(admin, "node", "remove", "a9", expected_status=1)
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


async def test_erased_node_starts_from_the_layout_that_it_wrote() -> None:
    async with open_dev() as cluster:
        first, second = cluster.nodes
        cluster.kill_nodes(cluster.nodes)
        # The directory of a relative `--config` is the empty path.
        directory = cluster.directory / "cluster" / first.name
        first.command = ["env", "-C", str(directory), *first.command[:-1], "node.toml"]
        cluster.restart_nodes([first])
        await wait_for_problem(first.client, "cannot finish catching up without b1")
        await run_cli(first.client, "site", "mark-lost", "b", "--force", "--yes")

        async def find_unexpected_problems() -> str | None:
            problems = (await run_cli(first.client, "cluster", "status"))["problems"]
            is_expected = len(problems) == 1 and "need two active sites" in problems[0]
            return None if is_expected else repr(problems)

        await wait_until(find_unexpected_problems)
        cluster.kill_nodes([first])
        cluster.wipe_nodes([first])
        cluster.restart_nodes([first, second])
        assert (await first.client.get_status())["epoch"] > 1
        reply = await first.client.send_once("PUT", build_target("files", "assets/a"), b"x")
        assert reply.status == 503


async def test_lost_site_that_forces_the_loss_of_the_survivor_gets_no_second_site() -> None:
    async with open_dev() as cluster:
        (first, second), writer = cluster.nodes, TopologyWriter()
        cluster.kill_nodes([second])
        # The node runs in the operator's directory here, but its own machine would get no refresh.
        layout_file = cluster.directory / "cluster/b1/layout.json"
        own_layout = layout_file.read_bytes()
        await run_cli(first.client, "site", "mark-lost", "b", "--force")
        added = await add_node(cluster, writer, "site", "c1")
        layout = await wait_until_settled(first.client)
        cluster.kill_nodes([first, added])
        layout_file.write_bytes(own_layout)
        cluster.restart_nodes([second])
        await wait_for_problem(second.client, "cannot finish catching up without a1")
        await run_cli(second.client, "site", "mark-lost", "a", "--force", "--yes")
        directory = cluster.directory / "cluster"
        writer.append_node(directory / "topology.toml", "d1")
        refusal = await run_cli(
            second.client, "site", "add", "d", "--dir", directory, expected_status=1
        )
        assert "site=b has not heard that site=c was added" in refusal["message"]

        # Each of these takes an epoch, until site b has a later one than the cluster.
        for _ in range(4):
            await run_cli(second.client, "site", "rejoin", "b")
        forked_epoch = (await second.client.get_status())["epoch"]
        assert forked_epoch > layout["epoch"]
        cluster.restart_nodes([first, added])
        await wait_until(lambda: cluster.find_status_problem(cluster.nodes, epoch=forked_epoch + 2))
        await save_files(first.client, "assets")
        final_layout = await wait_until_settled(first.client)
        site_epochs = layout["site_epochs"] | {"b": forked_epoch + 2}
        assert final_layout == layout | {"epoch": forked_epoch + 2, "site_epochs": site_epochs}
        assert (await second.client.get_status())["state"] == "catching_up"


async def test_node_that_cannot_write_its_layout_is_named_and_does_not_vote() -> None:
    async with open_dev(sites=3) as cluster:
        first, second, third = cluster.nodes
        layout_file = cluster.directory / "cluster" / second.name / "layout.json"
        cluster.kill_nodes([third])
        layout_file.unlink()
        layout_file.mkdir()
        await run_cli(first.client, "site", "mark-lost", "c")
        await wait_for_problem(first.client, "node b1 cannot vote on membership changes")
        await wait_for_problem(first.client, "site c is being marked lost")
        await second.client.save_file("assets/a", b"content")
        layout_file.rmdir()
        assert (await wait_until_settled(first.client))["sites"][2]["state"] == "lost"


async def test_refresh_writes_the_layout_of_an_active_site_only() -> None:
    async with open_dev(sites=3) as cluster:
        (first, _, third), directory = cluster.nodes, cluster.directory / "cluster"
        cluster.kill_nodes([third])
        await run_cli(first.client, "site", "mark-lost", "c")
        layout = await wait_until_settled(first.client)
        await run_cli(first.client, "cluster", "refresh", "--dir", directory)
        assert json.loads((directory / "c1/layout.json").read_text()) == layout
        cluster.restart_nodes([third])
        await third.client.get_status()
        refusal = await run_cli(
            third.client, "cluster", "refresh", "--dir", directory, expected_status=1
        )
        assert "site=c is not active" in refusal["message"]


async def test_diverged_site_answers_nothing_until_the_remedy_in_the_status() -> None:
    async with open_dev(sites=3) as cluster:
        first, second, third = cluster.nodes
        cluster.kill_nodes([third])
        versions = [await second.client.save_file("assets/earlier", b"earlier")]
        earlier = (await send_position_request(second)).get_json()
        # Its sync makes the numbered entry durable too.
        versions.append(await second.client.save_file("other/file", b"other"))
        cluster.kill_nodes([first, second])
        cluster.wipe_nodes([first])
        cluster.restart_nodes([first, third])
        await wait_for_problem(first.client, "cannot finish catching up without b1")
        await run_cli(first.client, "site", "mark-lost", "b", "--yes")
        await wait_until_settled(first.client)
        versions.append(await first.client.save_file("assets/later", b"later"))
        later = (await send_position_request(first)).get_json()
        assert later != earlier
        cluster.restart_nodes([second])
        await run_cli(first.client, "site", "rejoin", "b")
        await wait_for_problem(first.client, "node b1 has a depot log that has diverged")
        assert (await send_position_request(second, retries=False)).status == 503
        await wait_until(
            lambda: cluster.find_status_problem([first, third], epoch=5, pending_replication=0)
        )
        cluster.kill_nodes([second])
        cluster.wipe_nodes([second])
        cluster.restart_nodes([second])
        await wait_until_settled(first.client)
        assert (await send_position_request(second)).get_json() == later
        await gather_results(map(second.client.check_version, versions))


async def test_saves_continue_when_a_node_is_added_while_a_site_and_a_node_are_down() -> None:
    async with open_dev(sites=3, nodes=3) as cluster:
        stopped = [cluster.sites[0][1], *cluster.sites[2]]
        cluster.kill_nodes(stopped)
        added = await add_node(cluster, TopologyWriter(), "node", "a4")
        await cluster.wait_until_ready([added])
        await wait_for_problem(added.client, "site a moves catalog replicas once")
        for index in range(40):
            await added.client.save_file(f"depot{index}/file", b"content")
        cluster.restart_nodes(stopped)
        await wait_until_settled(added.client)


async def test_request_marks_a_site_lost_only_if_it_names_the_unready_survivors() -> None:
    async with open_dev(sites=3) as cluster:
        wiped, holder, _ = cluster.nodes
        await wait_until_settled(wiped.client)
        cluster.kill_nodes([wiped, holder])
        cluster.wipe_nodes([wiped])
        cluster.restart_nodes([wiped])
        await wait_for_problem(wiped.client, "cannot finish catching up without b1")
        change: Json = {"operation": "mark_lost", "site": holder.site, "force": False}
        reply = await send_json(wiped.client, "POST", "/v1/membership", **change)
        assert "nodes=a1 are not ready" in reply.get_json(400)["message"]
        assert (await wiped.client.get_status())["epoch"] == 1
        change["unready_nodes"] = ["a1"]
        (await send_json(wiped.client, "POST", "/v1/membership", **change)).get_json()
        assert (await wait_until_settled(wiped.client))["sites"][1]["state"] == "lost"


async def test_unconfirmed_mark_lost_does_not_complete_after_a_survivor_is_erased(
    tmp_path: Path,
) -> None:
    library, source = tmp_path / "crash.so", Path(__file__).with_name("crash_on_accept.c")
    await asyncio.to_thread(
        subprocess.check_call, ["cc", "-shared", "-fPIC", "-O2", "-o", library, source]
    )
    async with open_dev(sites=3) as cluster:
        proposer, voter, lost = cluster.nodes
        command = voter.command
        cluster.kill_nodes([voter])
        voter.command = ["env", f"LD_PRELOAD={library}", f"NODE_URL={voter.client.url}", *command]
        cluster.restart_nodes([voter])
        await wait_until_settled(proposer.client)
        cluster.kill_nodes([lost])
        change = {"operation": "mark_lost", "site": lost.site, "force": False}
        body = json.dumps(change).encode()
        assert (await proposer.client.send_once("POST", "/v1/membership", body)).status == 504
        cluster.wipe_nodes([voter])
        voter.command = command
        cluster.restart_nodes([voter])
        await wait_for_problem(proposer.client, "node b1 cannot finish catching up without c1")
        # The proposer repeats an accepted proposal every 2 s.
        await asyncio.sleep(90)
        assert (await proposer.client.get_status())["epoch"] == 1


async def test_mark_lost_records_its_last_epoch_in_the_directory() -> None:
    async with open_dev(sites=3) as cluster:
        admin, directory, paths = cluster.nodes[0].client, cluster.directory / "cluster", []
        await wait_until_settled(admin)

        async def wait_after_change(request):
            if "/v1/membership" in paths:
                await wait_until_settled(admin)
            paths.append(request.path)

        async with open_intercepting_proxy(admin, wait_after_change) as proxy:
            arguments = ("site", "mark-lost", "c", "--dir", directory)
            await run_cli(proxy, *arguments, DELTASTORE_DISCOVER_NODES="false")
        layout = json.loads((directory / "a1/layout.json").read_text())
        assert layout["sites"][2]["state"] == "lost"


async def test_refresh_writes_the_settings_of_the_topology_and_keeps_an_edited_file() -> None:
    async with open_dev() as cluster:
        admin, directory = cluster.nodes[0].client, cluster.directory / "cluster"
        await wait_until_settled(admin)
        generated, edited = (directory / name / "node.toml" for name in ("a1", "b1"))
        edited_text = 'content_directories = ["disk"]\n' + edited.read_text()
        edited.write_text(edited_text)
        setting = "revocation_interval_ms = 1234"
        with (directory / "topology.toml").open("a") as topology:
            topology.write(f"\n[config.limits]\n{setting}\n")
        report = await run_cli(admin, "cluster", "refresh", "--dir", directory)
        assert setting in generated.read_text()
        assert (edited.read_text(), report["kept_configs"]) == (edited_text, [str(edited)])
        edited.write_text("")
        report = await run_cli(admin, "cluster", "refresh", "--dir", directory)
        assert setting in edited.read_text()
        assert report["kept_configs"] == []


async def test_mark_lost_without_a_majority_exits_with_4_and_can_be_cancelled_or_repeated() -> None:
    async with open_dev(sites=3) as cluster:
        admin, voter = cluster.nodes[0].client, cluster.nodes[1]
        await wait_until_settled(admin)
        cluster.kill_nodes([voter])
        arguments = ("site", "mark-lost", "c", "--yes")
        report = await run_cli(admin, *arguments, expected_status=4, DELTASTORE_RETRY_TIMEOUT_S="0")
        assert "cancel it with `deltastore site rejoin c`" in report["message"]
        cluster.restart_nodes([voter])
        await wait_until_settled(admin)
        for command, expected_state in [(("site", "rejoin", "c"), "active"), (arguments, "lost")]:
            await run_cli(admin, *command)
            assert (await wait_until_settled(admin))["sites"][2]["state"] == expected_state


async def test_machine_that_was_removed_as_dead_does_not_become_the_new_node_of_its_name() -> None:
    async with open_dev(nodes=3) as cluster:
        admin, former = cluster.nodes[0].client, cluster.sites[0][2]
        directory, former_directory = cluster.directory / "cluster", cluster.directory / "former"
        await wait_until_settled(admin)
        cluster.kill_nodes([former])
        await run_cli(admin, "node", "remove", "a3", "--dead")
        await wait_until_settled(admin)
        (directory / "a3").rename(former_directory)
        former.command[-1] = str(former_directory / "node.toml")
        topology = directory / "topology.toml"
        tables = topology.read_text().split("[[node]]")
        topology.write_text("[[node]]".join(t for t in tables if 'name = "a3"' not in t))
        writer = TopologyWriter()
        await add_node(cluster, writer, "node", "a3")
        await wait_until_settled(admin)
        for _ in range(2):
            cluster.restart_nodes([former])
            await wait_until_replaced(former)
            # It cannot read later revocations, so it accepts no token.
            for target in ("/v1/list", "/v1/status", "/v1/layout", "/metrics"):
                reply = await former.client.send_once("GET", target)
                reply.check_error(503, "unavailable")
                assert b"was removed and added again" in reply.body
            cluster.kill_nodes([former])


@pytest.mark.parametrize("is_emptied", [False, True])
async def test_running_machine_becomes_the_new_node_of_its_name_only_if_it_was_emptied(
    is_emptied: bool,
) -> None:
    async with open_dev(nodes=3) as cluster:
        admin, former = cluster.nodes[0].client, cluster.sites[0][2]
        version = await former.client.save_file("game/a", b"content")
        await run_cli(admin, "node", "remove", "a3")
        epoch = (await wait_until_settled(admin))["epoch"]
        if is_emptied:
            cluster.kill_nodes([former])
            cluster.wipe_nodes([former])
            cluster.restart_nodes([former])
        await wait_until(lambda: cluster.find_status_problem([former], epoch=epoch))
        await run_cli(admin, "node", "add", "a3", "--dir", cluster.directory / "cluster")
        if is_emptied:
            await wait_until_settled(admin)
            await former.client.check_version(version)
        else:
            await wait_until_replaced(former)


async def test_removed_node_keeps_no_bytes_of_any_content() -> None:
    async with open_dev("--set", "settings.parity_interval_s=1", nodes=3) as cluster:
        admin, rng = cluster.nodes[0].client, Random(1)
        contents = {f"game/{index}": rng.randbytes(4000) for index in range(40)}
        versions = [await admin.save_file(path, content) for path, content in contents.items()]
        await cluster.wait_until_converged()
        directory = cluster.directory / "cluster/a3"

        def count_contents() -> int:
            return sum(bool(list_files_with(c[1000:1064], directory)) for c in contents.values())

        assert count_contents() > 0
        await run_cli(admin, "node", "remove", "a3")
        await wait_until_settled(admin)
        cluster.kill_nodes([cluster.sites[0][2]])
        assert count_contents() == 0
        assert not list(directory.rglob("parity*.log"))
        for version in versions:
            await admin.check_version(version)


async def test_node_remove_says_to_erase_the_disks() -> None:
    async with open_dev(nodes=2) as cluster:
        admin = cluster.nodes[0].client
        variables = {"DELTASTORE_URL": admin.url, "DELTASTORE_TOKEN": admin.token or ""}
        command = [find_binary(), "node", "remove", "a2"]
        result = await asyncio.to_thread(
            subprocess.run, command, env=os.environ | variables, capture_output=True, text=True
        )
        assert "erase its disks" in result.stderr
