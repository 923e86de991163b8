"""The number that a poll reports with its feeds."""

import pytest

from cluster import build_target
from operations import save_change, send_json


@pytest.mark.parametrize("feed_count", [1, 2])
async def test_poll_that_continues_a_feed_reports_no_number_that_the_feed_lacks(
    cluster, feed_count
):
    client, prefix = cluster.nodes[0].client, f"continued-{feed_count}/"

    async def get_json(resource, **query):
        target = build_target(resource, prefix=prefix, **query)
        return (await client.send_request("GET", target)).get_json()

    async def poll_feeds(cursor):
        feeds = [{"prefix": prefix, "cursor": cursor}] * feed_count
        reply = (await send_json(client, "POST", "/v1/poll", prefix=prefix, feeds=feeds)).get_json()
        return reply["position"], reply["feeds"][-1]

    await client.save_file(f"{prefix}first", b"x")
    cursor = (await get_json("list"))["feed_cursor"]
    await save_change(client, {f"{prefix}{name}": b"x" for name in "abc"})
    page = await get_json("feed", cursor=cursor, limit=1)
    assert page["has_more"]
    await client.save_file(f"{prefix}last", b"x")
    assert (await get_json("position"))["number"] == 3

    position, feed = await poll_feeds(page["cursor"])
    assert (position, feed["has_more"]) == (None, False)
    assert [file["path"] for file in feed["files"]] == [f"{prefix}b", f"{prefix}c"]
    position, feed = await poll_feeds(feed["cursor"])
    assert position["number"] == 3
    assert [file["path"] for file in feed["files"]] == [f"{prefix}last"]
