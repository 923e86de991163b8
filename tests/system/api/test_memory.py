"""Requests within the stated limits take bounded memory and time. Each test has its own cluster."""

import asyncio
import json
from contextlib import AsyncExitStack, suppress
from random import Random
from urllib.parse import urlsplit

from cluster import build_target, gather_results, get_ids
from operations import MIB, get_reference, open_dev, read_metric, send_json, start_request

LONG_MESSAGE = "m" * (16 << 10)


def read_peak_memory_bytes(node):
    lines = (node.process.directory / "status").read_text().splitlines()
    return next(int(line.split()[1]) << 10 for line in lines if line.startswith("VmHWM"))


async def save_heads(client, path, head_count):
    async def save_share():
        share = range(head_count // 8)
        return [await client.save_file(path, b"x", message=LONG_MESSAGE) for _ in share]

    return [
        head for heads in await gather_results(save_share() for _ in range(8)) for head in heads
    ]


async def test_references_to_a_version_with_many_attributes_take_little_memory():
    async with open_dev() as cluster:
        node, client = cluster.nodes[0], cluster.nodes[0].client
        names = [chr(code) for code in range(33, 127)]
        names += [first + second for first in names for second in names][:465]
        source = {"copy": get_reference(await client.save_file("game/a", b"x"))}
        entry = {"path": "game/b", "attributes": dict.fromkeys(names, ""), "source": source}
        reply = await send_json(client, "POST", "/v1/changes", entries=[entry])
        (version,) = reply.get_json(201)["versions"]
        assert version["attributes"] == entry["attributes"]
        reference, initial_bytes = get_reference(version), read_peak_memory_bytes(node)

        entries = [{"path": f"game/{i}", "source": {"copy": reference}} for i in range(10_000)]
        (await send_json(client, "POST", "/v1/changes", entries=entries)).get_json(201)
        tag = {"prefix": "game/", "entries": [reference] * 10_000}
        (await send_json(client, "PUT", "/v1/tags/t", **tag)).check_error(400, "invalid_request")
        assert read_peak_memory_bytes(node) - initial_bytes < 250 * MIB


async def test_tag_has_a_limit_of_includes():
    async with open_dev() as cluster:
        client = cluster.nodes[0].client
        paths = [f"game/{index:04}/a" for index in (0, 1023, 1024, 4095, 4096)]
        await gather_results(client.save_file(path, b"x") for path in paths)
        tag = {"prefix": "game/", "includes": [f"game/{index:04}/" for index in range(4097)]}
        (await send_json(client, "PUT", "/v1/tags/t", **tag)).check_error(413, "too_large")
        tag["includes"].pop()
        (await send_json(client, "PUT", "/v1/tags/t", **tag)).get_json(201)
        entries = (await client.send_request("GET", "/v1/tags/t")).get_json()["entries"]
        assert [entry["path"] for entry in entries] == paths[:4]


async def test_replies_with_many_heads_are_reserved_or_bounded():
    async with open_dev() as cluster:
        client = cluster.nodes[0].client
        cursor = (await client.get_pages("list", prefix="game/"))[0]["feed_cursor"]
        # JSON escapes each byte as six, so the reply exceeds the sockets' buffers.
        change = {
            "message": "\x01" * (16 << 10),
            "entries": [{"path": "game/a", "source": "deletion"}],
        }
        for _ in range(64):
            saves = (send_json(client, "POST", "/v1/changes", **change) for _ in range(8))
            assert {reply.status for reply in await gather_results(saves)} == {201}
        async with start_request(client, "GET", "/v1/files/game/a", 0) as request:
            assert b" 409 " in await request.reader.readline()
            assert await read_metric(client, "request_memory_bytes") > 48 * MIB

        feeds = [{"prefix": "game/", "cursor": cursor}] * 4
        reply = await send_json(client, "POST", "/v1/poll", prefix="game/", feeds=feeds)
        first_feed, *other_feeds = reply.get_json()["feeds"]
        assert [len(file["heads"]) for file in first_feed["files"]] == [512]
        assert first_feed["cursor"] != cursor
        assert other_feeds == [{"files": [], "cursor": cursor, "has_more": True}] * 3
        body = json.dumps({"prefix": "game/", "feeds": feeds}).encode()
        async with start_request(client, "POST", "/v1/poll", len(body)) as request:
            request.writer.write(body)
            assert b" 200 " in await request.reader.readline()
            assert await read_metric(client, "request_memory_bytes") > len(reply.body)


async def test_every_node_lists_the_heads_that_a_replica_sends_as_ids():
    async with open_dev(nodes=4) as cluster:
        writer = cluster.nodes[0].client
        cursor = (await writer.get_pages("list", prefix="game/"))[0]["feed_cursor"]
        expected_ids = get_ids(await save_heads(writer, "game/a", 600))
        position = await writer.send_request("GET", "/v1/position?prefix=game/")
        number = position.get_json()["number"]
        queries = {"list": {}, "feed": {"cursor": cursor}, "tree": {"number": number}}
        for node in cluster.sites[0]:
            for resource, query in queries.items():
                target = build_target(resource, prefix="game/", **query)
                page = (await node.client.send_request("GET", target)).get_json()
                heads = page["files"][0]["heads"]
                assert get_ids(heads) == expected_ids
                changes = page["changes"].values() if resource == "tree" else heads
                assert [change["message"] for change in changes] == [LONG_MESSAGE] * 600


async def test_concurrent_verifications_run_a_few_at_a_time():
    async with open_dev() as cluster:
        node, client = cluster.nodes[0], cluster.nodes[0].client
        versions = [get_reference(await client.save_file("game/a", Random(1).randbytes(20 * MIB)))]
        await cluster.wait_until_converged()
        (await send_json(client, "POST", "/v1/verify", versions=versions)).get_json()
        initial_count = len(list((node.process.directory / "task").iterdir()))
        requests = (
            send_json(client, "POST", "/v1/verify", versions=versions * 16) for _ in range(16)
        )
        for reply in await gather_results(requests):
            sites = [site for result in reply.get_json()["results"] for site in result["sites"]]
            assert [site["failure"] for site in sites] == [None] * 32
        assert len(list((node.process.directory / "task").iterdir())) - initial_count < 32


async def test_incomplete_request_heads_are_within_the_memory_limit():
    async with open_dev(f"--set=limits.request_memory_bytes={64 * MIB}") as cluster:
        node, writers = cluster.nodes[0], []
        address, initial_bytes = urlsplit(node.client.url), read_peak_memory_bytes(node)
        for _ in range(500):
            writers.append((await asyncio.open_connection(address.hostname, address.port))[1])
            writers[-1].write(b"GET /healthz HTTP/1.1\r\nPadding: " + b"a" * 400_000)
            with suppress(ConnectionError):
                await writers[-1].drain()
            await node.client.get_status()
        for writer in writers:
            writer.close()
        assert read_peak_memory_bytes(node) - initial_bytes < 64 * MIB


async def test_connections_that_have_read_a_long_body_are_within_the_memory_limit():
    async with open_dev(f"--set=limits.request_memory_bytes={64 * MIB}") as cluster:
        node, body = cluster.nodes[0], bytes(2 * MIB)
        initial_bytes = read_peak_memory_bytes(node)
        async with AsyncExitStack() as stack:
            for _ in range(400):
                connection = start_request(node.client, "GET", "/healthz", len(body))
                request = await stack.enter_async_context(connection)
                await request.send_bytes(body)
                assert (await request.read_reply()).status == 200
            assert read_peak_memory_bytes(node) - initial_bytes < 64 * MIB
