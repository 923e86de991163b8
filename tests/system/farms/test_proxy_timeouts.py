"""The time within which a proxy reports a request that cannot progress."""

import asyncio
import time
from dataclasses import replace

from aiohttp import web
from aiohttp.test_utils import RawTestServer

from farms.proxies import open_proxy
from operations import open_dev

ERROR_TIMEOUT_S = 10
# Attempts fail at this time, which is early enough for another. That one times out.
FIRST_ERROR_S = 2.1
NODE_TIMEOUT_S = 8


async def test_proxy_reports_a_timeout_of_its_site_in_time(tmp_path):
    async with open_dev() as cluster:
        admin, is_repeated = cluster.nodes[0].client, asyncio.Event()

        async def serve_request(request):
            """Act as a node whose depot log has stalled."""
            if request.path == "/v1/position":
                delay_s = start_time + FIRST_ERROR_S - time.monotonic()
                if delay_s <= 0:
                    is_repeated.set()
                await asyncio.sleep(NODE_TIMEOUT_S if delay_s <= 0 else delay_s)
                return web.json_response({"error": "unavailable", "message": "late"}, status=503)
            reply = await admin.send_request("GET", request.path_qs)
            return web.Response(status=reply.status, body=reply.body)

        async with RawTestServer(serve_request) as first, RawTestServer(serve_request) as second:
            urls = ",".join(f"http://127.0.0.1:{server.port}" for server in (first, second))
            upstream = replace(admin, url=urls)
            async with open_proxy(upstream, tmp_path, DELTASTORE_DISCOVER_NODES="false") as proxy:
                # On a slow machine the first error can arrive too late for a second attempt.
                while not is_repeated.is_set():
                    start_time = time.monotonic()
                    reply = await proxy.client.send_once(
                        "GET", "/v1/position?prefix=game/", timeout_s=60
                    )
                    duration_s = time.monotonic() - start_time
    reply.check_error(503, "unavailable")
    if duration_s > ERROR_TIMEOUT_S:
        raise TimeoutError(f"the error took duration_s={duration_s:.1f}")


async def test_concurrent_requests_for_a_failing_page_share_one_attempt(tmp_path):
    async with open_dev() as cluster:
        admin = cluster.nodes[0].client

        async def serve_request(request):
            if request.path == "/v1/tree/pages":
                await asyncio.sleep(1.5)
                return web.json_response({"error": "unavailable", "message": "late"}, status=503)
            headers = {"Deltastore-Read-Scope": "1"}
            reply = await admin.send_request("GET", request.path_qs, None, headers)
            scope = {name: reply.headers[name] for name in headers if name in reply.headers}
            return web.Response(status=reply.status, body=reply.body, headers=scope)

        async def request_page(client):
            reply = await client.send_once(
                "GET", "/v1/tree/pages?prefix=game/&number=1", timeout_s=90
            )
            reply.check_error(503, "unavailable")
            assert b"late" in reply.body

        async with RawTestServer(serve_request) as server:
            upstream = replace(admin, url=f"http://127.0.0.1:{server.port}")
            async with open_proxy(upstream, tmp_path, DELTASTORE_DISCOVER_NODES="false") as proxy:
                await asyncio.gather(*(request_page(proxy.client) for _ in range(12)))
                assert await proxy.read_counter("fetched_pages") <= 2
