"""What a restricted token learns of the files that it may not read."""

from random import Random

import pytest

from cluster import build_target
from operations import create_user, get_reference, read_batch, save_change, send_json


async def get_last_number(client, prefix):
    return (await client.send_request("GET", f"/v1/position?prefix={prefix}")).get_json()["number"]


@pytest.mark.parametrize("resource", ["list", "tree", "diff", "changes"])
async def test_hidden_files_add_no_page(cluster, resource):
    admin, prefix = cluster.nodes[0].client, f"{resource}/"
    names = ["art/a", "art2", "secret/1", "secret/2", "sound/a", "z"]
    await save_change(admin, {prefix + name: b"x" for name in names})
    assert await get_last_number(admin, prefix) == 1
    user = await create_user(admin, read=[prefix + "art", prefix + "sound/"])
    query = {"tree": {"number": 1}, "diff": {"from": 0, "to": 1}, "changes": {"path": "1"}}
    pages = await user.get_pages(resource, prefix=prefix, limit=1, **query.get(resource, {}))
    paths = [[file["path"] for file in page.get("files", page.get("versions"))] for page in pages]
    assert paths == [[prefix + "art/a"], [prefix + "sound/a"]]
    assert all(page.get("is_partial", True) for page in pages)


async def test_hidden_files_do_not_fill_a_page_of_the_feed(cluster):
    admin = cluster.nodes[0].client
    user = await create_user(admin, read=["feed/art/", "feed/sound/"])
    cursor = (await user.get_pages("list", prefix="feed/"))[0]["feed_cursor"]
    await save_change(admin, {"feed/secret": b"x", "feed/sound/a": b"x"})
    target = build_target("feed", prefix="feed/", cursor=cursor, limit=1)
    files = (await user.send_request("GET", target)).get_json()["files"]
    assert [file["path"] for file in files] == ["feed/sound/a"]


async def test_poll_finds_only_changes_with_a_readable_file(cluster):
    admin = cluster.nodes[0].client
    ids = [
        (await admin.save_file(f"poll/{name}/a", b"x"))["change"] for name in ("sound", "secret")
    ]
    position = (await admin.send_request("GET", "/v1/position?prefix=poll/")).get_json()
    user = await create_user(admin, read=["poll/art/", "poll/sound/"])
    poll = {"prefix": "poll/art/", "unnumbered": ids, "position": position, "keeps_position": True}
    assert (await send_json(user, "POST", "/v1/poll", **poll)).get_json()["numbered"] == ids[:1]


@pytest.mark.parametrize("resource", ["locks", "tags"])
async def test_hidden_locks_and_tags_add_no_page(cluster, resource):
    admin = cluster.nodes[0].client
    paths = [f"{resource}/{name}/a" for name in ("art", "secret", "secret2", "sound", "z")]
    for path in paths:
        await admin.save_file(path, b"x")
        if resource == "tags":
            reply = await send_json(admin, "PUT", f"/v1/tags/{path}", prefix=path)
        else:
            reply = await send_json(admin, "POST", "/v1/locks", paths=[path], workspace="w")
        reply.get_json(201)
    user = await create_user(admin, read=[f"{resource}/art/", f"{resource}/sound/"])
    pages, field = await user.get_pages(resource, limit=1), {"locks": "path", "tags": "name"}
    names = [[item[field[resource]] for item in page[resource]] for page in pages]
    assert names == [[paths[0]], [paths[3]]]


async def test_only_the_contents_of_the_governing_pattern_files_are_readable(cluster):
    admin = cluster.nodes[0].client
    ignore, lockable = "rules/.deltastoreignore", "rules/art/.deltastorelockable"
    others = ["rules/secret/.deltastoreignore", "rules/art/a", "rules/art/ui/.deltastoreignore"]
    versions = await save_change(admin, dict.fromkeys([ignore, lockable, *others], b"old"))
    (await send_json(admin, "PUT", "/v1/tags/rules/1", prefix="rules/")).get_json(201)
    await admin.save_file(ignore, b"new", [v for v in versions if v["path"] == ignore])
    assert await get_last_number(admin, "rules/") == 2
    user = await create_user(admin, read=["rules/art/ui"])
    for query, content in [({}, b"new"), ({"number": 1}, b"old"), ({"tag": "rules/1"}, b"old")]:
        reply = await user.send_request("GET", build_target("patterns", prefix="rules/", **query))
        files = [(ignore, content), (lockable, b"old")]
        assert reply.get_json() == {"files": [{"path": p, "content": c.hex()} for p, c in files]}
    for target in ("/v1/patterns?prefix=rules/secret/", f"/v1/heads/{ignore}", f"/v1/log/{ignore}"):
        (await user.send_request("GET", target)).check_error(403, "forbidden")
    changes = (await user.send_request("GET", "/v1/changes?prefix=rules/")).get_json()["changes"]
    assert [change["number"] for change in changes] == [1]


async def save_guesses(admin, depot):
    """Returns a user, and its right and wrong guess at a hidden file with the same storage key."""
    template = Random(1).randbytes(300_000)
    source = await admin.save_file(f"{depot}/ada/plan", template + b"0")
    copy = {"copy_path": source["path"], "copy_version": source["id"]}
    hidden = (await admin.send_save("PUT", f"{depot}/secret/plan", **copy)).get_json(201)
    await admin.save_file(hidden["path"], template + b"1", [hidden])
    user = await create_user(admin, write=[f"{depot}/ada/"])
    edit = await user.save_file(source["path"], template + b"9", [source])
    return user, [
        await user.save_file(edit["path"], template + end, [edit]) for end in (b"1", b"2")
    ]


async def test_stored_form_does_not_confirm_a_hidden_content(cluster):
    user, guesses = await save_guesses(cluster.nodes[0].client, "depth")
    assert [await user.check_version(guess) for guess in guesses] == [0, 0]
    reply = await user.send_request("GET", build_target("inspect", guesses[0]["path"]))
    contents = [content for holder in reply.get_json()["holders"] for content in holder["contents"]]
    reply = await send_json(user, "POST", "/v1/verify", versions=list(map(get_reference, guesses)))
    sites = [site for result in reply.get_json()["results"] for site in result["sites"]]
    contents += [site["content"] for site in sites if site["content"]]
    assert {(c["base"], c["depth"], c["stored_bytes"]) for c in contents} == {(None, 0, 300_001)}


@pytest.mark.xfail(strict=True, reason="a chunk of a large file holds its stored chain of deltas")
async def test_chunk_does_not_confirm_a_hidden_content(cluster):
    user, guesses = await save_guesses(cluster.nodes[0].client, "chunk")
    results = await read_batch(user, [get_reference(guess) | {"chunk": 0} for guess in guesses])
    right_count, wrong_count = (len(result["chunk"]["lengths"]) for result, _ in results)
    assert right_count == wrong_count
