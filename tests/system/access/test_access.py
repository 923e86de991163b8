"""Certificates and the administration of tokens. Each test has its own cluster."""

import asyncio
import signal
import ssl
import subprocess
import time
from urllib.parse import urlsplit

import aiohttp

from administration.test_membership import start_node
from administration.test_operations import wait_for_status
from cluster import Client, Cluster, find_binary, wait_until
from operations import TopologyWriter, create_user, open_dev, read_metric, run_cli

DAY_S = 86_400


async def wait_for_certificate(node, path):
    async def find_problem():
        address = urlsplit(node.client.url)
        pem = await asyncio.to_thread(ssl.get_server_certificate, (address.hostname, address.port))
        return None if pem.split() == path.read_text().split() else "another certificate"

    await wait_until(find_problem)


async def test_certificates_are_renewed_while_the_cluster_runs(tmp_path):
    topology, writer, directory = tmp_path / "input.toml", TopologyWriter(), tmp_path / "cluster"
    for name in ("a1", "b1"):
        writer.append_node(topology, name, "https = true")
    created = await run_cli(None, "cluster", "init", topology, "--dir", directory)
    token = (directory / "admin.token").read_text().strip()
    old_authority = ssl.create_default_context(cafile=created["ca_file"])
    connector = aiohttp.TCPConnector(ssl=old_authority, force_close=True)
    async with aiohttp.ClientSession(connector=connector) as session:
        cluster = Cluster([], tmp_path.resolve(), session)
        try:
            nodes = [start_node(cluster, n["config"], n["url"], token) for n in created["nodes"]]
            await cluster.wait_until_ready()
            expiry_s = await read_metric(nodes[0].client, "certificate_expiry_timestamp_seconds")
            assert 729 * DAY_S < expiry_s - time.time() <= 730 * DAY_S

            (directory / "a1/node.key").write_text("truncated")
            cluster.signal_nodes(nodes, signal.SIGHUP)
            await nodes[0].client.save_file("a/before", b"1")

            with (directory / "topology.toml").open("a") as file:
                file.write('[[node]]\nname = "a2"\nsite = "a"\nhost = "a2.invalid"\n')
            arguments = ("node", "add", "a2", "--dir", directory)
            refusal = await run_cli(nodes[0].client, *arguments, expected_status=1)
            assert "cluster renew" in refusal["message"]

            await run_cli(None, "cluster", "renew", "--dir", directory)
            cluster.signal_nodes(nodes[:1], signal.SIGHUP)
            await wait_for_certificate(nodes[0], directory / "a1/node.pem")
            cluster.kill_nodes(nodes[1:])
            cluster.restart_nodes(nodes[1:])
            await cluster.wait_until_ready()
            await nodes[1].client.check_version(await nodes[0].client.save_file("a/after", b"2"))
        finally:
            cluster.stop_processes()


def write_certificate(directory, start, end):
    """Write web.pem, self-signed with the key of the node in directory, valid from start to end."""
    (directory / "index").write_text("")
    (directory / "ca.cnf").write_text(
        "[ca]\ndatabase=index\nserial=serial\nnew_certs_dir=.\npolicy=names\ndefault_md=sha256\n"
        "x509_extensions=web\n[web]\nsubjectAltName=IP:127.0.0.1\n[names]\ncommonName=supplied\n"
    )
    request = "req -new -key node.key -subj /CN=web -out request.pem"
    signing = (
        "ca -batch -config ca.cnf -name ca -selfsign -keyfile node.key -in request.pem -notext "
        f"-rand_serial -startdate {start}0101000000Z -enddate {end}0101000000Z -out web.pem"
    )
    for command in (request, signing):
        subprocess.run(["openssl", *command.split()], cwd=directory, check=True)


async def test_https_certificate_outside_its_validity_is_never_served(tmp_path):
    topology, writer, directory = tmp_path / "input.toml", TopologyWriter(), tmp_path / "cluster/a1"
    for name in ("a1", "b1"):
        writer.append_node(
            topology, name, 'https = true\nconfig.https.certificate_file = "web.pem"'
        )
    created = await run_cli(None, "cluster", "init", topology, "--dir", directory.parent)
    entry = created["nodes"][0]
    write_certificate(directory, 2000, 2200)
    valid_path = directory / "valid.pem"
    valid_path.write_text((directory / "web.pem").read_text())
    async with aiohttp.ClientSession() as session:
        cluster = Cluster([], tmp_path.resolve(), session)

        async def wait_for_log(text):
            async def find_problem():
                return None if text in cluster.read_log_tail() else f"the log lacks {text!r}"

            await wait_until(find_problem)

        try:
            node = start_node(cluster, entry["config"], entry["url"], "")
            await wait_for_log("started")
            for start, end, cause in [(2000, 2001, "expired on"), (2199, 2200, "not valid before")]:
                write_certificate(directory, start, end)
                cluster.signal_nodes([node], signal.SIGHUP)
                await wait_for_log(cause)
                await wait_for_certificate(node, valid_path)
                command = [find_binary(), "node", "--config", entry["config"]]
                result = await asyncio.to_thread(subprocess.run, command, capture_output=True)
                assert result.returncode == 1 and cause in result.stderr.decode()
        finally:
            cluster.stop_processes()


async def test_revocation_is_complete_only_when_every_node_refuses_the_token():
    # No poll falls into the test.
    async with open_dev("--set", "limits.revocation_interval_ms=600000", sites=3) as cluster:
        first, second, third = cluster.nodes
        token = (await create_user(first.client, "ada")).token
        users = [Client(cluster.session, node.client.url, token) for node in cluster.nodes]
        cluster.pause_nodes([third])
        for subject in ([token], ["--user", "ada"]):
            report = await run_cli(first.client, "token", "revoke", *subject, expected_status=4)
            assert report["unconfirmed_nodes"] == {third.site: [third.name]}
        (await users[1].send_request("GET", "/v1/whoami")).check_error(401, "unauthenticated")
        cluster.resume_nodes([third])
        await cluster.wait_until_converged()
        assert "unconfirmed_nodes" not in await run_cli(second.client, "token", "revoke", token)
        (await users[2].send_request("GET", "/v1/whoami")).check_error(401, "unauthenticated")


async def test_revoking_a_user_covers_all_current_tokens_and_no_later_one():
    async with open_dev("--set", "limits.revocation_interval_ms=100") as cluster:
        admin, other_site = (node.client for node in cluster.nodes)
        recorded, bob = await create_user(other_site, "ada"), await create_user(admin, "bob")
        arguments = ("token", "create", "--user", "ada", "--dir", cluster.directory / "cluster")
        unrecorded = Client(admin.session, admin.url, (await run_cli(None, *arguments))["token"])
        await run_cli(admin, "token", "revoke", "--user", "ada")
        later = await create_user(admin, "ada")
        for client, expected_status in (
            (recorded, 401),
            (unrecorded, 401),
            (bob, 200),
            (later, 200),
        ):
            await wait_for_status(client, "/v1/whoami", expected_status)
        tokens = (await run_cli(admin, "token", "list"))["tokens"]
        states = [(token["grant"]["user"], token["revoked"]) for token in tokens]
        assert states == [("ada", True), ("bob", False), ("ada", False)]
        (await bob.send_once("GET", "/v1/tokens")).check_error(403, "forbidden")
        for unknown in (["0" * 32], ["--user", "adda"]):
            refusal = await run_cli(admin, "token", "revoke", *unknown, expected_status=1)
            assert "token list" in refusal["message"]


async def test_head_ignores_range(cluster):
    client = cluster.nodes[0].client
    await client.save_file("head-range/a", b"content")
    reply = await client.send_request(
        "HEAD", "/v1/files/head-range/a", headers={"Range": "bytes=9-"}
    )
    assert (reply.status, reply.headers["Content-Length"]) == (200, "7")
