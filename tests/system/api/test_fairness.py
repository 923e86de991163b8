"""A slow or idle client costs the others nothing."""

from contextlib import AsyncExitStack
from random import Random

from administration.test_operations import wait_for_metric
from operations import MIB, create_user, open_dev, read_metric, start_request


async def test_slow_bodies_hold_only_the_memory_that_they_fill() -> None:
    async with open_dev("--set=limits.body_idle_timeout_ms=600000") as cluster:
        admin = cluster.nodes[0].client
        monitor = await create_user(admin, "prometheus")
        async with start_request(monitor, "POST", "/v1/changes", 96 * MIB) as request:
            (await request.read_reply()).check_error(403, "forbidden")
        async with AsyncExitStack() as stack:
            for index in range(8):
                user = await create_user(admin, f"user{index}", write=["sandbox/"])
                opening = start_request(user, "POST", "/v1/changes", 96 * MIB)
                await (await stack.enter_async_context(opening)).send_bytes(b" ")
            await wait_for_metric(admin, "requests_in_progress", 8)
            assert await read_metric(admin, "request_memory_bytes") < MIB
            await admin.check_version(await admin.save_file("a/b", Random(1).randbytes(2 * MIB)))


async def test_user_with_many_slow_requests_leaves_a_share_for_the_others() -> None:
    limits = ("request_count_max=12", "body_idle_timeout_ms=600000")
    async with open_dev(*(f"--set=limits.{limit}" for limit in limits)) as cluster:
        admin = cluster.nodes[0].client
        user = await create_user(admin)
        async with AsyncExitStack() as stack:
            for index in range(9):
                await stack.enter_async_context(start_request(user, "POST", "/v1/read", 1))
                await wait_for_metric(admin, "requests_in_progress", index + 1)
            (await user.send_once("GET", "/v1/whoami")).check_error(503, "overloaded")
            assert (await admin.send_once("PUT", "/v1/files/a/b", b"content")).status == 201


async def test_idle_uploads_make_room_for_another_user() -> None:
    async with open_dev("--set=limits.upload_count_max=8") as cluster:
        admin = cluster.nodes[0].client
        for name in ("ann", "bob"):
            user = await create_user(admin, name, write=["a/"])
            for index in range(4):
                assert (await user.send_once("PUT", f"/v1/uploads/{index}?path=a/b")).status == 200
        assert (await admin.send_once("PUT", "/v1/uploads/0?path=a/b")).status == 200
        assert (await admin.send_once("PATCH", "/v1/uploads/0?offset=0", b"content")).status == 200
        assert (await admin.save_upload("a/b", "0", b"content")).get_json(201)["size"] == 7
        assert await read_metric(admin, "uploads") == 8
