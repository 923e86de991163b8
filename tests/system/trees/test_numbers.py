"""Change numbers, trees, differences and the owners of tag names, through HTTP."""

import asyncio
import json
import uuid
from datetime import UTC, datetime
from pathlib import Path

from cluster import Client, Cluster, Json, build_target, gather_results
from faults import restart_with_clock_offset
from operations import create_user, get_reference, open_dev, run_cli, save_change, send_json


async def get_json(client: Client, resource: str, path: str | None = None, **query: object) -> Json:
    return (await client.send_request("GET", build_target(resource, path, **query))).get_json()


async def copy_files(client: Client, prefix: str, file_count: int, message: str = "") -> list[Json]:
    source = {"copy": get_reference(await client.save_file(f"{prefix}source", b"x"))}
    entries = [{"path": f"{prefix}{index}", "source": source} for index in range(file_count)]
    reply = await send_json(client, "POST", "/v1/changes", entries=entries, message=message)
    return list(reply.get_json(201)["versions"])


async def test_cached_pages_follow_a_stamp_that_a_retry_has_lowered() -> None:
    async with open_dev() as cluster:
        first, second = cluster.nodes
        await restart_with_clock_offset(cluster, second, -60)
        version = await first.client.save_file("game/a", b"a", key="key")
        await get_json(first.client, "position", prefix="game/")
        tag = {"prefix": "game/", "entries": [get_reference(version)]}
        (await send_json(first.client, "PUT", "/v1/tags/game/t", **tag)).get_json(201)

        async def read_page(client: Client, **query: object) -> bytes:
            target = build_target("tree/pages", prefix="game/", **query)
            reply = await client.send_request("GET", target)
            assert reply.status == 200
            return reply.body

        old_page = await read_page(first.client, number=1)
        assert await read_page(first.client, tag="game/t") == old_page
        retried = await second.client.save_file("game/a", b"a", key="key")
        assert (retried["id"], retried["site"]) == (version["id"], second.site)
        expected = await read_page(second.client, number=1)
        assert await read_page(first.client, number=1) == expected != old_page
        assert await read_page(first.client, tag="game/t") == expected


async def test_every_site_continues_the_pages_of_a_tree(cluster: Cluster) -> None:
    prefix, clients = f"{uuid.uuid4().hex}/", [nodes[0].client for nodes in cluster.sites]
    versions = await copy_files(clients[0], prefix, 299, message="m" * 16_000)
    position = await get_json(clients[0], "position", prefix=prefix)
    await clients[0].save_file(versions[-1]["path"], b"later", versions[-1:])
    ids, cursor = [], {}
    for client in clients:
        assert await get_json(client, "position", prefix=prefix, change=2) == position
        page = await get_json(client, "tree", prefix=prefix, number=2, limit=100, **cursor)
        ids += [file["heads"][0]["id"] for file in page["files"]]
        cursor = {"cursor": page["next_cursor"]}
    assert ids[:-1] == [version["id"] for version in versions] and cursor["cursor"] is None
    difference = await get_json(client, "diff", prefix=prefix, to=1, **{"from": 2})
    for reply in (page, difference, await get_json(client, "changes", "2", prefix=prefix)):
        assert json.dumps(reply).count("m" * 16_000) == 1


async def test_tag_differs_in_files_whose_folded_paths_do_not_parse_to_them(
    cluster: Cluster,
) -> None:
    prefix, client = f"{uuid.uuid4().hex}/", cluster.nodes[0].client
    paths = [prefix + "J\u030c", prefix + "\u023a" * 400]
    entries = [get_reference(await client.save_file(path, b"x")) for path in paths]
    reply = await send_json(client, "PUT", f"/v1/tags/{prefix}t", prefix=prefix, entries=entries)
    assert reply.status == 201
    difference = await get_json(client, "diff", prefix=prefix, from_tag=f"{prefix}t", to=0)
    assert [file["path"] for file in difference["files"]] == paths


async def test_invalid_queries_are_refused(cluster: Cluster) -> None:
    prefix, client = f"{uuid.uuid4().hex}/", cluster.nodes[0].client
    await copy_files(client, prefix, 2)
    cursor = (await get_json(client, "tree", prefix=prefix, number=2, limit=1))["next_cursor"]
    for target, status in (
        ("changes?prefix=game", 400),
        (f"changes?prefix={prefix}&wait_ms=1", 400),
        (f"changes?prefix={prefix}&limit=0", 400),
        (f"changes/abc?prefix={prefix}", 400),
        (f"changes/{2**36}?prefix={prefix}", 404),
        (f"position?prefix={prefix}&at=2099-01-01T00:00:00Z", 400),
        (f"tree?prefix={prefix}&number={2**64 - 1}", 404),
        (f"diff?prefix={prefix}&from=1", 400),
        (f"diff?prefix={prefix}&from=1&to=2&cursor={cursor}", 400),
        (f"diff?prefix={prefix}&from=1&to_tag={prefix}none", 404),
        (f"changes?prefix={prefix}&after={2**64 - 1}&before=0", 200),
    ):
        assert (await client.send_request("GET", f"/v1/{target}")).status == status, target
    for body, status in (({"number": 3}, 404), ({"number": 0}, 400), ({"includes": ["x/"]}, 400)):
        reply = await send_json(client, "PUT", f"/v1/tags/{prefix}t", prefix=prefix, **body)
        assert reply.status == status, body
    for value, status in (("abc", 400), (",".join(f"{n:032}" for n in range(65)), 413)):
        headers = {"Deltastore-Predecessors": value}
        reply = await client.send_request("PUT", f"/v1/files/{prefix}a", b"x", headers)
        assert reply.status == status


async def test_long_poll_wakes_at_another_site(cluster: Cluster) -> None:
    prefix = f"{uuid.uuid4().hex}/"
    query = {"prefix": prefix, "oldest_first": "true", "wait_ms": 8000}
    poll = asyncio.create_task(get_json(cluster.sites[2][0].client, "changes", **query))
    await asyncio.sleep(0.3)
    assert not poll.done()
    version = await cluster.sites[0][0].client.save_file(f"{prefix}a", b"x")
    assert [change["id"] for change in (await poll)["changes"]] == [version["change"]]


async def test_rights_hide_files_and_their_changes(cluster: Cluster) -> None:
    prefix, admin = f"{uuid.uuid4().hex}/", cluster.nodes[0].client
    await save_change(admin, {f"{prefix}{name}": b"x" for name in ("art/1", "artwork/1", "z/1")})
    await admin.save_file(f"{prefix}artwork/2", b"x", message="artwork")
    (await send_json(admin, "PUT", f"/v1/tags/{prefix}all", prefix=prefix)).get_json(201)
    user = await create_user(admin, read=[f"{prefix}art"], write=[f"{prefix}z"])
    changes, change, tree, difference, tag = replies = [
        await get_json(user, "changes", prefix=prefix),
        await get_json(user, "changes", "1", prefix=prefix),
        await get_json(user, "tree", prefix=prefix, number=2),
        await get_json(user, "diff", prefix=prefix, to=0, from_tag=f"{prefix}all"),
        await get_json(user, "tags", f"{prefix}all"),
    ]
    assert "artwork" not in json.dumps(replies)
    assert len(changes["changes"]) == 1 and len(tree["files"]) == len(difference["files"]) == 2
    assert change["is_partial"] and tree["is_partial"] and tag["hidden_count"] == 2
    (await user.send_request("GET", f"/v1/changes/2?prefix={prefix}")).check_error(404, "not_found")
    (await user.send_request("GET", "/v1/position?prefix=other/")).check_error(403, "forbidden")
    for name, status in ((f"{prefix}release", 403), (f"{prefix}zz", 403), (f"{prefix}z/1.0", 201)):
        reply = await send_json(user, "PUT", f"/v1/tags/{name}", prefix=f"{prefix}z/")
        assert reply.status == status
    error = await run_cli(user, "branch", "create", prefix, f"{prefix}z/copy", expected_status=1)
    assert error["error"] == "forbidden"


async def test_tag_name_has_one_owner_whose_retry_succeeds() -> None:
    async with open_dev("--wan-rtt-ms", "200") as cluster:
        clients = [node.client for node in cluster.nodes]

        async def create_tag(index: int, client: Client) -> int:
            body, headers = json.dumps({"prefix": f"d{index}/"}).encode(), {"Idempotency-Key": "k"}
            return (await client.send_request("PUT", "/v1/tags/v1", body, headers)).status

        outcomes = []
        for name in ("first", "second"):
            await gather_results(clients[0].save_file(f"d{i}/{name}", b"x") for i in range(2))
            outcomes.append(await gather_results(create_tag(*pair) for pair in enumerate(clients)))
            clients.reverse()
        assert sorted(outcomes[0]) == [201, 409] and outcomes[1] == outcomes[0]
        for client in clients:
            reply = await get_json(client, "tags", "v1")
            paths = [entry["path"] for entry in reply["entries"]]
            assert paths == [f"d{outcomes[0].index(201)}/first"] and "other_manifests" not in reply
            assert (await get_json(client, "tags"))["tags"] == [reply["tag"]]


async def test_tags_and_branches_store_only_their_differences() -> None:
    async with open_dev() as cluster:
        client = cluster.nodes[0].client
        versions = (await copy_files(client, "game/", 3000))[::300]
        edits = [await client.save_file(version["path"], b"y", [version]) for version in versions]
        sizes = [(await get_json(client, "status"))["content_bytes"]]
        for index, entries in enumerate(([], list(map(get_reference, edits)))):
            body = {"prefix": "game/", "number": 2, "entries": entries}
            tag = (await send_json(client, "PUT", f"/v1/tags/{index}", **body)).get_json(201)
            assert (tag["entry_count"], tag["difference_count"]) == (3001, len(entries))
            sizes.append((await get_json(client, "status"))["content_bytes"])
        report = await run_cli(client, "branch", "create", "game", "release", "--tag", "1")
        assert report["copied_count"] == 3001
        assert sizes[1] - sizes[0] < 500 and sizes[2] - sizes[1] < 5000
        assert (await get_json(client, "status"))["content_bytes"] == sizes[2]


async def test_tag_beside_many_deleted_files_does_not_read_its_tree() -> None:
    async with open_dev() as cluster:
        client = cluster.nodes[0].client
        entries = [{"path": f"game/old/{index}", "source": "deletion"} for index in range(5000)]
        (await send_json(client, "POST", "/v1/changes", entries=entries)).get_json(201)
        version = await client.save_file("game/readme", b"x")
        listed = {"prefix": "game/", "number": 1, "entries": [get_reference(version)]}
        for name, body in (("whole", {"prefix": "game/"}), ("listed", listed)):
            tag = (await send_json(client, "PUT", f"/v1/tags/{name}", **body)).get_json(201)
            # Only a tag that has read all files has their count.
            assert tag["entry_count"] == 0
            reply = await get_json(client, "tags", name)
            assert [entry["id"] for entry in reply["entries"]] == [version["id"]]
        for body in ({"prefix": "game/old/"}, {"prefix": "game/", "removed": ["game/README"]}):
            reply = await send_json(client, "PUT", "/v1/tags/empty", **body)
            assert "would have no file" in reply.get_json(400)["message"]

        heads = [await client.save_file("game/scene", content) for content in (b"1", b"2")]
        reply = await send_json(client, "PUT", "/v1/tags/conflict", prefix="game/")
        assert heads[0]["path"] in reply.get_json(409)["message"]


async def test_listing_of_several_depots_at_a_time_follows_the_numbers(cluster):
    client = cluster.nodes[0].client
    for path, year in (("past-a/old", 2001), ("past-b/new", 2003), ("past-c/old", 2001)):
        await client.save_file(path, b"1", time=f"{year}-01-01T00:00:00Z")
    (await client.send_request("GET", "/v1/position?prefix=past-b/")).get_json()
    await client.save_file("past-b/backdated", b"2", time="2001-01-01T00:00:00Z")
    await client.save_file("past-file", b"3")
    reply = await client.send_request("GET", "/v1/list?prefix=past-&at=2002-01-01T00:00:00Z")
    assert [file["path"] for file in reply.get_json()["files"]] == ["past-a/old", "past-c/old"]


async def test_tag_and_change_without_a_readable_file_show_nothing(cluster: Cluster) -> None:
    prefix, admin = f"{uuid.uuid4().hex}/", cluster.nodes[0].client
    secret = await admin.save_file(f"{prefix}secret/1", b"x", message="confidential")
    early, listed = f"{prefix}art/early", f"{prefix}art/listed"
    for name, body in ((early, {}), (listed, {"entries": [get_reference(secret)]})):
        target = f"/v1/tags/{name}"
        reply = await send_json(admin, "PUT", target, prefix=prefix, message="confidential", **body)
        assert reply.status == 201
    user = await create_user(admin, write=[f"{prefix}art"])
    await user.save_file(f"{prefix}art/1", b"x")
    (await send_json(admin, "PUT", f"/v1/tags/{prefix}late", prefix=prefix)).get_json(201)

    assert [tag["name"] for tag in (await get_json(user, "tags"))["tags"]] == [f"{prefix}late"]
    for target in (
        build_target("tags", early),
        build_target("tags", listed),
        build_target("tags", f"{prefix}late", prefix=f"{prefix}secret/"),
        build_target("diff", prefix=prefix, to=0, from_tag=early),
    ):
        (await user.send_request("GET", target)).check_error(403, "forbidden")
    taken = await send_json(user, "PUT", f"/v1/tags/{early}", prefix=f"{prefix}art/")
    assert "admin" not in taken.get_json(409)["message"]
    target = build_target("position", prefix=prefix, change=secret["change"])
    (await user.send_request("GET", target)).check_error(404, "not_found")


async def test_reader_does_not_grow_the_depot_log() -> None:
    async with open_dev() as cluster:
        admin = cluster.nodes[0].client
        await admin.save_file("game/a", b"x")
        user = await create_user(admin, read=[""])

        async def read_depots(round_count: int) -> int:
            for _ in range(round_count):
                for depot, number in (("game", 1), (f"{uuid.uuid4().hex}{'x' * 900}", 0)):
                    now = datetime.now(UTC).isoformat()
                    position = await get_json(user, "position", prefix=f"{depot}/", at=now)
                    assert position["number"] == number
            files = Path(cluster.nodes[1].data_directory).rglob("catalog*.log")
            return sum(len(file.read_bytes().rstrip(b"\0")) for file in files)

        # The first read of each partition elects its leader.
        initial_bytes = await read_depots(1)
        assert 0 < initial_bytes <= await read_depots(100) < initial_bytes + 100 * 200


async def test_every_reply_has_all_of_many_heads_with_long_messages() -> None:
    head_count = 4300
    async with open_dev() as cluster:
        admin, slots = cluster.nodes[0].client, asyncio.Semaphore(32)
        feed_cursor = (await get_json(admin, "list", prefix="game/"))["feed_cursor"]

        async def save_root(index: int) -> tuple[str, str]:
            message, entries = f"{index:016000}", [{"path": "game/a", "source": "deletion"}]
            async with slots:
                reply = await send_json(
                    admin, "POST", "/v1/changes", message=message, entries=entries
                )
            return reply.get_json(201)["versions"][0]["id"], message

        expected = dict(await gather_results(map(save_root, range(head_count))))
        number = (await get_json(admin, "position", prefix="game/"))["number"]
        for heads in (
            (await get_json(admin, "heads", "game/a"))["heads"],
            (await get_json(admin, "list", prefix="game/", deleted="true"))["files"][0]["heads"],
            (await get_json(admin, "feed", prefix="game/", cursor=feed_cursor, limit=10_000))[
                "files"
            ][0]["heads"],
        ):
            assert {head["id"]: head["message"] for head in heads} == expected
        tree = await get_json(admin, "tree", prefix="game/", number=number, deleted="true")
        assert {change["message"] for change in tree["changes"].values()} == {*expected.values()}
        (await admin.send_request("GET", "/v1/files/game/a")).check_error(409, "multiple_heads")
        first = await get_json(admin, "heads", "game/a", limit=1000)
        rest = await get_json(admin, "heads", "game/a", cursor=first["next_cursor"])
        assert [head["id"] for head in first["heads"] + rest["heads"]] == sorted(expected)
        assert len(first["heads"]) == 1000 and rest["next_cursor"] is None
        await save_root(head_count)
        target = build_target("heads", "game/a", cursor=first["next_cursor"])
        (await admin.send_request("GET", target)).check_error(410, "cursor_expired")


async def test_site_without_a_majority_answers_a_closed_time_after_a_rolling_restart() -> None:
    async with open_dev(nodes=3) as cluster:
        client = cluster.nodes[0].client
        await client.save_file("game/a", b"content")
        assert (await get_json(client, "position", prefix="game/"))["number"] == 1
        time = datetime.now(UTC).isoformat()
        for node in cluster.sites[0]:
            assert (await get_json(node.client, "position", prefix="game/", at=time))["number"] == 1
        for node in cluster.sites[0]:
            cluster.kill_nodes([node])
            cluster.restart_nodes([node])
            await cluster.wait_until_converged()
        cluster.kill_nodes(cluster.sites[1])
        reply = await client.send_once("GET", build_target("position", prefix="game/", at=time))
        assert reply.get_json()["number"] == 1


async def test_grant_includes_a_releasing_save_despite_a_late_release(cluster: Cluster) -> None:
    prefix = f"{uuid.uuid4().hex}/"
    for index, nodes in enumerate(cluster.sites * 2):
        client, path = nodes[0].client, f"{prefix}{index}"
        reply = await send_json(client, "POST", "/v1/locks", paths=[path], workspace="first")
        grant = reply.get_json(201)["grant"]
        version = (await client.send_save("PUT", path, b"edit", release=grant)).get_json(201)
        locks = [{"path": path, "grant": grant}]
        (await send_json(client, "POST", "/v1/locks/release", locks=locks)).get_json()
        reply = await send_json(client, "POST", "/v1/locks", paths=[path], workspace="second")
        position = await get_json(client, "position", prefix=prefix, change=version["change"])
        assert reply.get_json(201)["number"] >= position["number"]
