"""The record of a merge of branches."""

from typing import Any

from cluster import Client, Reply
from operations import create_user, open_dev, send_json


async def save_merge(client: Client, path: str, **merge: Any) -> Reply:
    entries = [{"path": path, "source": "deletion"}]
    merge = {"source": "game/main", "destination": "release/1"} | merge
    return await send_json(client, "POST", "/v1/changes", entries=entries, merge=merge)


async def find_merge(client: Client, query: str) -> Any:
    return (await client.send_request("GET", f"/v1/merge?{query}")).get_json()["merge"]


async def test_the_merge_of_the_newest_source_is_the_base_at_every_site() -> None:
    async with open_dev() as cluster:
        admin, other = (site[0].client for site in cluster.sites)
        for name in "abc":
            await admin.save_file(f"game/main/{name}", b"1")
        query = "source=game/Main/&destination=release/1"
        assert await find_merge(other, query) is None
        # The last of these was prepared before the second.
        for number in (1, 3, 2):
            (await save_merge(admin, f"release/1/{number}", number=number)).get_json(201)
        assert await find_merge(other, query) == {"number": 2, "source_number": 3}
        assert await find_merge(other, f"{query}&number=1") == {"number": 1, "source_number": 1}
        assert await find_merge(other, "source=game&destination=release/1") is None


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
