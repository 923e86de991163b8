"""A list shows only the owner of a tag name, and a repeated request gets its first outcome."""

import json

from cluster import build_target
from operations import open_dev, run_cli


async def send_tag_request(client, key, **request):
    body = json.dumps({"prefix": "game/", **request}).encode()
    return await client.send_request("PUT", "/v1/tags/release", body, {"Idempotency-Key": key})


async def test_list_shows_no_tag_whose_owner_is_undecided():
    async with open_dev(sites=4) as cluster:
        admin = cluster.nodes[0].client
        version = await admin.save_file("game/map", b"map")
        await cluster.wait_until_converged()
        cluster.kill_nodes(cluster.nodes[2:])
        entries = [{"path": "game/map", "id": version["id"]}]
        body = json.dumps({"prefix": "game/", "entries": entries}).encode()
        (await admin.send_once("PUT", "/v1/tags/release", body)).check_error(504, "outcome_unknown")
        (await admin.send_once("GET", "/v1/tags")).check_error(503, "unavailable")
        cluster.restart_nodes(cluster.nodes[2:])
        await cluster.wait_until_ready()
        tags = (await admin.send_request("GET", "/v1/tags")).get_json()["tags"]
        assert [tag["name"] for tag in tags] == ["release"]


async def test_repeated_request_for_the_current_heads_gets_its_first_outcome():
    async with open_dev() as cluster:
        first, second = (node.client for node in cluster.nodes)
        await first.save_file("game/map", b"map")
        for key in ("owner", "equal"):
            assert (await send_tag_request(first, key)).status == 201
        added = await first.save_file("game/added", b"added")
        assert (await send_tag_request(second, "equal")).status == 201
        assert (await send_tag_request(first, "different")).status == 409
        target = build_target("files", "game/added", parent=added["id"])
        (await first.send_request("DELETE", target)).get_json(201)
        assert (await send_tag_request(second, "different")).status == 409
        assert (await send_tag_request(second, "new")).status == 201


async def test_tag_of_several_depots_refuses_an_unfinished_save():
    async with open_dev() as cluster:
        admin = cluster.nodes[0].client
        for path in ("readme", "tools/compiler"):
            await admin.save_file(path, b"complete")
        target = "/v1/files/game/first?attribute=operation_part=save1"
        headers = {"Idempotency-Key": "incomplete:1"}
        (await admin.send_request("PUT", target, b"part", headers)).get_json(201)
        assert (await send_tag_request(admin, "all", prefix="")).status == 409
        assert (await send_tag_request(admin, "others", prefix="t")).status == 201


async def test_tag_of_a_workspace_refuses_a_file_that_a_conflict_has_left_out(tmp_path):
    async with open_dev() as cluster:
        admin = cluster.nodes[0].client
        for path, content in [("game/hero", b"1"), ("game/map", b"1"), ("game/map", b"2")]:
            await admin.save_file(path, content)
        await run_cli(admin, "clone", "game", tmp_path, expected_status=3)
        await run_cli(admin, "tag", "create", "release", cwd=tmp_path, expected_status=3)
        await run_cli(admin, "sync", "--on-conflict", "newest", cwd=tmp_path)
        assert (await run_cli(admin, "tag", "create", "release", cwd=tmp_path))["entry_count"] == 2
