"""Requests at the ends of the documented ranges."""

import pytest

from cluster import build_target
from operations import open_dev, send_json


async def test_tag_of_the_longest_prefix_is_created():
    async with open_dev() as cluster:
        admin, prefix = cluster.nodes[0].client, "game/" + ("d" * 200 + "/") * 5 + "d" * 12 + "/"
        await admin.save_file(prefix + "f", b"content")
        reply = await send_json(admin, "PUT", "/v1/tags/release", prefix=prefix)
        assert reply.status == 201
        for node in cluster.nodes:
            tag = (await node.client.send_request("GET", "/v1/tags/release")).get_json()
            paths = [entry["path"] for entry in tag["entries"]]
            assert (tag["tag"]["prefix"], paths) == (prefix, [prefix + "f"])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the time type ends a day earlier")
async def test_imported_time_can_be_on_the_last_day_of_the_year_9999():
    async with open_dev() as cluster:
        target = build_target("files", "game/a", time="9999-12-31T00:00:00Z")
        reply = await cluster.nodes[0].client.send_request("PUT", target, b"content")
        assert reply.status == 201
