"""Uploads behind a load balancer, and changes with long messages."""

import json
import socket
import struct
import uuid
from contextlib import closing, suppress
from http.client import HTTPConnection
from itertools import cycle
from random import Random

import pytest

from cluster import Cluster, build_target, compute_hash, gather_results, wait_until
from operations import MIB, create_user, get_reference, open_dev, stage_contents, start_request


@pytest.mark.parametrize("size", [1000, 9 * MIB])
async def test_each_request_of_an_upload_may_go_to_another_node(size: int) -> None:
    async with open_dev(nodes=3) as cluster:
        clients, content = (
            cycle(node.client for node in cluster.sites[0]),
            Random(1).randbytes(size),
        )
        create_target, cut = f"/v1/uploads/u?path=a/b&size={size}", size // 3
        initial_wan_bytes = await cluster.sum_status_field("wan_bytes_sent")
        for method, target, body, expected_offset in [
            ("PUT", create_target, None, 0),
            ("PATCH", "/v1/uploads/u?offset=0", content[:cut], cut),
            ("PUT", create_target, None, cut),
            ("GET", "/v1/uploads/u", None, cut),
            ("PATCH", f"/v1/uploads/u?offset={cut - 5}", content[cut - 5 :], size),
        ]:
            reply = await next(clients).send_once(method, target, body)
            assert reply.get_json()["offset"] == expected_offset
        version = (await next(clients).save_upload("a/b", "u", content)).get_json(201)
        assert (await cluster.sites[1][0].client.read_file("a/b", version["id"])).body == content
        wan_bytes = await cluster.sum_status_field("wan_bytes_sent") - initial_wan_bytes
        assert wan_bytes < size + 4 * MIB

        other = cluster.sites[0][1].client
        header = {"path": "a/c", "upload": "u"}
        frames = [(header, b""), (header | {"hash": version["hash"]}, b"")]
        refused, staged = await stage_contents(other, frames)
        assert refused["failure"]["error"] == "invalid_request" and "receipt" in staged
        other_user = await create_user(other, write=["a/"])
        (await other_user.send_once("GET", "/v1/uploads/u")).check_error(404, "not_found")
        assert (await other.send_once("DELETE", "/v1/uploads/u")).status == 204
        (await next(clients).send_once("GET", "/v1/uploads/u")).check_error(404, "not_found")


async def test_stalled_append_does_not_reach_a_later_upload_with_its_id() -> None:
    async with open_dev(nodes=3) as cluster:
        client, relay = (node.client for node in cluster.sites[0][:2])

        async def find_offset_problem() -> str | None:
            offset = (await client.send_once("GET", "/v1/uploads/u")).get_json()["offset"]
            return None if offset == MIB else f"offset={offset}"

        (await client.send_once("PUT", "/v1/uploads/u?path=a/b")).get_json()
        async with start_request(relay, "PATCH", "/v1/uploads/u?offset=0", MIB + 3) as stalled:
            await stalled.send_bytes(bytes(MIB))
            await wait_until(find_offset_problem)
            assert (await client.send_once("DELETE", "/v1/uploads/u")).status == 204
            (await client.send_once("PUT", "/v1/uploads/u?path=a/b")).get_json()
            (await client.send_once("PATCH", "/v1/uploads/u?offset=0", b"n" * MIB)).get_json()
            await stalled.send_bytes(b"old")
            assert b" 404 " in await stalled.reader.readline()
        version = (await client.save_upload("a/b", "u", b"n" * MIB)).get_json(201)
        assert version["hash"] == compute_hash(b"n" * MIB)


async def create_duplicate_upload(cluster: Cluster, content: bytes) -> None:
    """Leave a prefix of content at the paused first node, and all of it at the second."""
    first, second = (node.client for node in cluster.sites[0][:2])
    (await first.send_once("PUT", "/v1/uploads/u?path=a/b")).get_json()
    (await first.send_once("PATCH", "/v1/uploads/u?offset=0", content[:3])).get_json()
    cluster.pause_nodes(cluster.sites[0][:1])
    for method in ("GET", "DELETE"):
        (await second.send_once(method, "/v1/uploads/u")).check_error(503, "unavailable")
    assert (await second.send_once("PUT", "/v1/uploads/u?path=a/b")).get_json()["offset"] == 0
    (await second.send_once("PATCH", "/v1/uploads/u?offset=0", content)).get_json()


async def test_upload_is_saved_while_a_node_is_silent() -> None:
    async with open_dev(nodes=3) as cluster:
        client, content = cluster.sites[0][1].client, b"complete"
        await create_duplicate_upload(cluster, content)
        version = (await client.save_upload("a/b", "u", content)).get_json(201)
        assert version["size"] == len(content)


@pytest.mark.parametrize("loses_duplicate", [False, True])
async def test_superseded_upload_is_never_saved(loses_duplicate: bool) -> None:
    async with open_dev(nodes=3) as cluster:
        (first, second, _), content = cluster.sites[0], b"complete"
        await create_duplicate_upload(cluster, content)
        if loses_duplicate:
            cluster.kill_nodes([second])
            cluster.restart_nodes([second])
        cluster.resume_nodes([first])
        await cluster.wait_until_ready()
        client = first.client
        if loses_duplicate:
            (await client.save_upload("a/b", "u", content)).check_error(400, "hash_mismatch")
            assert (await client.send_request("DELETE", "/v1/uploads/u")).status == 204
            assert (await client.send_once("PUT", "/v1/uploads/u?path=a/b")).get_json()[
                "offset"
            ] == 0
            (await client.send_once("PATCH", "/v1/uploads/u?offset=0", content)).get_json()
        version = (await client.save_upload("a/b", "u", content)).get_json(201)
        assert version["hash"] == compute_hash(content)


@pytest.mark.parametrize("query", ["&size=8", ""])
async def test_delayed_save_does_not_seal_an_unfinished_upload(
    cluster: Cluster, query: str
) -> None:
    name = uuid.uuid4().hex
    client, relay = (cluster.sites[0][index].client for index in (0, -1))
    target, path = f"/v1/uploads/{name}", f"{name}/file"
    (await client.send_request("PUT", f"{target}?path={path}{query}")).get_json()
    (await client.send_request("PATCH", f"{target}?offset=0", b"comp")).get_json()
    # This is the save of an earlier upload with that id, as a node gets it after a pause.
    (await relay.send_save("PUT", path, upload=name)).check_error(400, "invalid_request")
    headers = {"Deltastore-Upload-Offset": "4"}
    reply = await relay.send_request("PUT", f"/v1/files/{path}?upload={name}", b"uter", headers)
    reply.check_error(400, "invalid_request")
    (await client.send_request("PATCH", f"{target}?offset=4", b"lete")).get_json()
    version = (await relay.save_upload(path, name, b"complete")).get_json(201)
    assert version["hash"] == compute_hash(b"complete")


@pytest.mark.parametrize("size", [1000, 9 * MIB])
async def test_delayed_creation_or_append_gives_no_other_content(
    cluster: Cluster, size: int
) -> None:
    name, content = uuid.uuid4().hex, Random(1).randbytes(size)
    client, relay = (cluster.sites[0][index].client for index in (0, -1))
    target, path = f"/v1/uploads/{name}", f"{name}/file"
    # The requests of `client` are those of an earlier upload, as a node gets them after a pause.
    (await client.send_request("PUT", f"{target}?path={path}")).get_json()
    (await relay.send_save("PUT", path, upload=name)).check_error(400, "invalid_request")
    (await client.send_request("PATCH", f"{target}?offset=0", content + b"old")).get_json()
    for sender in (client, relay):
        reply = await sender.send_request("PATCH", f"{target}?offset=0", content + b"newer")
        assert reply.get_json(reply.status)["error"] == "hash_mismatch"
    reply = await relay.send_request("PATCH", f"{target}?offset=1", content[1:] + b"older")
    assert reply.get_json()["offset"] == size + 5


async def test_concurrent_creations_give_one_upload() -> None:
    async with open_dev(nodes=3) as cluster:
        clients = [node.client for node in cluster.sites[0]]
        for index in range(20):
            target = f"/v1/uploads/{index}"
            await gather_results(c.send_once("PUT", f"{target}?path=a/{index}") for c in clients)
            (await clients[1].send_request("PATCH", f"{target}?offset=0", b"content")).get_json()
            reply = await clients[0].save_upload(f"a/{index}", str(index), b"content")
            assert reply.get_json(201)["hash"] == compute_hash(b"content")


async def test_cancelled_append_keeps_the_upload() -> None:
    async with open_dev() as cluster:
        node, target = cluster.nodes[0], "/v1/uploads/u"
        client, headers = node.client, {"Authorization": f"Bearer {node.client.token}"}
        (await client.send_once("PUT", f"{target}?path=a/b")).get_json()
        (await client.send_once("PATCH", f"{target}?offset=0", bytes(8 * MIB))).get_json()
        size = 8 * MIB + 10
        for offset in range(8 * MIB, size):
            with closing(HTTPConnection(client.url.removeprefix("http://"))) as connection:
                connection.request("GET", target, headers=headers)
                assert json.load(connection.getresponse())["offset"] == offset
                cluster.pause_nodes([node])
                # After the reset, the node's `100 Continue` fails, which cancels the handler.
                expectation = {"Content-Length": "1", "Expect": "100-continue"}
                connection.request(
                    "PATCH", f"{target}?offset={offset}", None, headers | expectation
                )
                linger = struct.pack("ii", 1, 0)
                connection.sock.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, linger)
            cluster.resume_nodes([node])
            await client.get_status()
            (await client.send_request("PATCH", f"{target}?offset={offset}", b"x")).get_json()
        reply = await client.save_upload("a/b", "u", bytes(8 * MIB) + b"x" * 10)
        assert reply.get_json(201)["size"] == size


async def test_no_page_grows_with_message_length_times_file_count() -> None:
    async with open_dev() as cluster:
        client, message, file_count = cluster.nodes[0].client, "m" * 16_000, 1000
        source = {"copy": get_reference(await client.save_file("b/source", b"x"))}
        cursor = (await client.send_request("GET", "/v1/list?prefix=a/")).get_json()["feed_cursor"]
        entries = [{"path": f"a/{index}", "source": source} for index in range(file_count)]
        body = json.dumps({"entries": entries, "message": message}).encode()
        reply = await client.send_once("POST", "/v1/changes", body, {"Prefer": "messages-once"})
        messages = [version["message"] for version in reply.get_json(201)["versions"]]
        assert messages == [message] + [""] * (file_count - 1)

        for target in ("/v1/list?prefix=a/", f"/v1/feed?prefix=a/&cursor={cursor}"):
            page = await client.send_request("GET", f"{target}&limit=10000")
            assert page.get_json()["files"] and len(page.body) < 4 * MIB
        pages = await client.get_pages("list", prefix="a/", limit=10_000)
        files = [file for page in pages for file in page["files"]]
        assert [file["heads"][0]["message"] for file in files] == [message] * file_count


async def test_chain_of_reordering_deltas_is_within_the_read_work_limit():
    """After 3 shuffles, each of the 64 windows needs every frame of the first version.

    That is 4 GiB, and the limit is 32 * 64 + 256 MiB, so one of the edits must be a snapshot.
    """
    rng = Random(1)
    orders = [[rng.randbytes(1024).hex().encode() for _ in range(64 * MIB // 2048)]]
    stride = len(orders[0]) // 8
    for _ in range(3):
        orders.append([block for index in range(stride) for block in orders[-1][index::stride]])
    async with open_dev() as cluster:
        client = cluster.nodes[0].client

        async def count_snapshots(path, history):
            versions = []
            for blocks in history:
                versions.append(await client.save_file(path, b"".join(blocks), versions[-1:]))
            await cluster.wait_until_converged()
            reply = await client.send_request("GET", build_target("inspect", path))
            depths = [content["depth"] for content in reply.get_json()["holders"][0]["contents"]]
            assert len(depths) == len(versions)
            return depths.count(0)

        assert await count_snapshots("game/one-edit", [orders[0], orders[-1]]) == 2
        assert await count_snapshots("game/three-edits", orders) > 1


def measure_temporary_bytes(node):
    """Return the total size of the unlinked files that node has open."""
    sizes = {}
    for descriptor in (node.process.directory / "fd").iterdir():
        with suppress(FileNotFoundError):
            if (status := descriptor.stat()).st_nlink == 0:
                sizes[status.st_ino] = status.st_size
    return sum(sizes.values())


async def test_cached_encodings_are_within_content_cache_bytes():
    cache_bytes = 32 * MIB
    async with open_dev(f"--set=content_cache_bytes={cache_bytes}") as cluster:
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
