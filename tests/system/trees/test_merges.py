"""The record of a merge of branches."""

from typing import Any

from cluster import Client, Reply
from operations import create_user, open_dev, send_json


async def save_merge(client: Client, path: str, **merge: Any) -> Reply:
    entries = [{"path": path, "source": "deletion"}]
    merge = {"source": "game/main", "destination": "release/1"} | merge
    return await send_json(client, "POST", "/v1/changes", entries=entries, merge=merge)


async def list_edges(client: Client, number: int) -> list[tuple[str, int, int]]:
    reply = await client.send_request("GET", f"/v1/ancestry?directory=Release/1&number={number}")
    return sorted((e["source"], e["source_number"], e["number"]) for e in reply.get_json()["edges"])


async def test_every_site_lists_the_merges_and_branches_behind_a_tree() -> None:
    async with open_dev() as cluster:
        admin, other = (site[0].client for site in cluster.sites)
        await admin.save_file("game/base/a", b"1")
        branch = {"source": "game/base", "destination": "game/main"}
        (await send_json(admin, "POST", "/v1/branches", **branch)).get_json(201)
        await admin.save_file("game/main/b", b"1")
        for number in (3, 2):
            (await save_merge(admin, f"release/1/{number}", number=number)).get_json(201)
        expected = [("game/base/", 1, 2), ("game/main/", 2, 2), ("game/main/", 3, 1)]
        assert await list_edges(other, 2) == expected
        assert await list_edges(other, 1) == [expected[0], expected[2]]
        user = await create_user(admin, read=["release/", "game/base/"])
        edges = await list_edges(user, 2)
        assert [edge[1:] for edge in edges] == [edge[1:] for edge in expected]
        assert [edge[0][:7] for edge in edges] == ["game/ba", "hidden-", "hidden-"]


async def test_an_invalid_merge_stores_nothing() -> None:
    async with open_dev() as cluster:
        admin = cluster.nodes[0].client
        await admin.save_file("game/main/a", b"1")
        for path, merge in (
            ("release/10/a", {"number": 1}),
            ("release/1/a", {"number": 0}),
            ("release/1/a", {"number": 1, "digest": "0" * 16}),
            ("release/1/a", {"number": 1, "source": "Release/1"}),
        ):
            (await save_merge(admin, path, **merge)).check_error(400, "invalid_request")
        (await save_merge(admin, "release/1/a", number=2)).check_error(404, "not_found")
        user = await create_user(admin, read=["game/main/art/"], write=["release/"])
        (await save_merge(user, "release/1/a", number=1)).check_error(403, "forbidden")
        listing = await admin.send_request("GET", "/v1/list?prefix=release/&deleted=true")
        assert listing.get_json()["files"] == []
