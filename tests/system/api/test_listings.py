"""Listings at lagging sites, with wrong clocks, and of unusual paths."""

import datetime

from cluster import build_target
from faults import pause_until_down, restart_with_clock_offset
from operations import create_user, open_dev, save_change, send_json


def format_time(offset_s=0):
    return (datetime.datetime.now(datetime.UTC) + datetime.timedelta(seconds=offset_s)).isoformat()


async def list_head_ids(client, **query):
    pages = await client.get_pages("list", **query)
    return [head["id"] for page in pages for file in page["files"] for head in file["heads"]]


async def test_lagging_site_gives_no_past_listing_that_omits_files():
    async with open_dev(sites=3) as cluster:
        first, second, lagging = cluster.nodes
        await pause_until_down(cluster, lagging)
        version = await first.client.save_file("game/map", b"map")
        time = format_time()
        assert await list_head_ids(first.client, at=time) == [version["id"]]
        cluster.pause_nodes([first, second])
        cluster.resume_nodes([lagging])
        for prefix in ("game/", "g"):
            reply = await lagging.client.send_once(
                "GET", build_target("list", prefix=prefix, at=time)
            )
            reply.check_error(503, "unavailable")
        cluster.resume_nodes([second])
        assert await list_head_ids(lagging.client, at=time) == [version["id"]]


async def test_node_with_a_slow_clock_lists_the_past():
    async with open_dev(sites=3) as cluster:
        admin, slow = cluster.nodes[0].client, cluster.nodes[2]
        await restart_with_clock_offset(cluster, slow, -600)
        old = await admin.save_file("game/map", b"old")
        time = format_time()
        assert await list_head_ids(admin, prefix="game/", at=time) == [old["id"]]
        new = await slow.client.save_file("game/map", b"new", [old])
        for prefix in ("game/", ""):
            assert await list_head_ids(slow.client, prefix=prefix, at=time) == [old["id"]]
            assert await list_head_ids(slow.client, prefix=prefix, at=format_time(3600)) == [
                new["id"]
            ]


async def test_first_save_to_a_depot_at_a_node_with_a_slow_clock_changes_no_past_listing():
    async with open_dev(sites=3) as cluster:
        admin, slow = cluster.nodes[0].client, cluster.nodes[2]
        await restart_with_clock_offset(cluster, slow, -600)
        time = format_time()
        assert await list_head_ids(admin, at=time) == []
        version = await slow.client.save_file("game/map", b"map")
        assert await list_head_ids(admin, at=time) == []
        assert await list_head_ids(admin, at=format_time()) == [version["id"]]


async def test_name_that_changes_when_it_is_folded_twice_is_listed():
    async with open_dev() as cluster:
        admin, name = cluster.nodes[0].client, "J\u030cermuk"
        user = await create_user(admin, write=[f"{name}/{name}/"])
        version = await user.save_file(f"{name}/{name}/map", b"map")
        assert await list_head_ids(user, prefix=f"{name}/") == [version["id"]]
        assert await list_head_ids(admin, at=format_time()) == [version["id"]]
        target = build_target("position", prefix=f"{name}/", change=version["change"])
        assert (await user.send_request("GET", target)).get_json()["number"] == 1


async def test_shared_locks_of_top_level_files_end_with_a_save_or_a_release():
    async with open_dev() as cluster:
        admin, paths = cluster.nodes[0].client, ["first.txt", "second.txt"]

        async def list_locks():
            locks = (await admin.send_request("GET", "/v1/locks")).get_json()["locks"]
            return [(lock["path"], lock["shared"]) for lock in locks]

        reply = await send_json(admin, "POST", "/v1/locks", paths=paths, workspace="w", shared=True)
        grant = reply.get_json(201)["grant"]
        target = build_target("files", paths[0], release=grant)
        (await admin.send_request("PUT", target, b"text")).get_json(201)
        assert await list_locks() == [(paths[1], True)]
        reference = {"path": paths[1], "grant": grant, "shared": True}
        (await send_json(admin, "POST", "/v1/locks/release", locks=[reference])).get_json()
        assert await list_locks() == []


async def test_change_with_an_unknown_parameter_is_refused(cluster):
    entries = [{"path": "misspelled/file", "source": "deletion"}]
    reply = await send_json(
        cluster.nodes[0].client, "POST", "/v1/changes?workspce=w", entries=entries
    )
    reply.check_error(400, "invalid_request")


async def test_break_of_a_shared_lock_without_the_shared_field_keeps_the_exclusive_lock():
    async with open_dev() as cluster:
        admin, request = cluster.nodes[0].client, {"paths": ["game/hero.psd"], "workspace": "w"}
        user = await create_user(admin, write=["game"])
        exclusive = (await send_json(user, "POST", "/v1/locks", **request)).get_json(201)
        shared = (await send_json(admin, "POST", "/v1/locks", **request, shared=True)).get_json(201)
        reference = {"path": "game/hero.psd", "grant": shared["grant"]}
        (await send_json(admin, "POST", "/v1/locks/break", shared_locks=[reference])).get_json()
        locks = (await admin.send_request("GET", "/v1/locks")).get_json()["locks"]
        assert [lock["grant"] for lock in locks] == [exclusive["grant"]]


async def test_pages_show_the_top_level_files_in_one_state():
    async with open_dev() as cluster:
        admin = cluster.nodes[0].client
        await save_change(admin, {"game/1": b"1", "game/2": b"2"})
        page = (await admin.send_request("GET", "/v1/list?limit=1")).get_json()
        await save_change(admin, {"a": b"first", "z": b"last"})
        reply = await admin.send_request("GET", build_target("list", cursor=page["next_cursor"]))
        files = page["files"] + reply.get_json()["files"]
        assert [file["path"] for file in files] == ["game/1", "game/2"]
