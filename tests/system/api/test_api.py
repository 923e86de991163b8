"""Batches, changes, uploads, tags, the feed, rights and limits, on a cluster without faults."""

import json
import uuid
from random import Random

import pytest

from cluster import Client, Cluster, Json, build_target, compute_hash, get_ids, wait_until
from operations import (
    MIB,
    create_user,
    encode_frames,
    get_reference,
    read_batch,
    read_metric,
    run_cli,
    save_change,
    send_json,
    stage_contents,
    start_request,
)


@pytest.fixture
def depot() -> str:
    return uuid.uuid4().hex


@pytest.fixture
def admin(cluster: Cluster) -> Client:
    return cluster.sites[0][0].client


def get_failure(result: Json) -> str:
    return str(result["failure"]["error"])


async def get_json(client: Client, resource: str, path: str | None = None, **query: str) -> Json:
    return (await client.send_request("GET", build_target(resource, path, **query))).get_json()


async def test_change_is_read_back_in_a_batch(cluster: Cluster, admin: Client, depot: str) -> None:
    rng = Random(1)
    contents = {f"{depot}/{index:03d}": rng.randbytes(100 * index) for index in range(300)}
    versions = await save_change(admin, contents)
    assert len({version["change"] for version in versions}) == 1
    references = list(map(get_reference, versions))
    frames = await read_batch(cluster.sites[1][1].client, references)
    assert [payload for _, payload in frames] == list(contents.values())
    assert [result["content"]["hash"] for result, _ in frames] == [v["hash"] for v in versions]
    results = (await send_json(admin, "POST", "/v1/verify", versions=references[:3])).get_json()
    assert [len(result["sites"]) for result in results["results"]] == [3, 3, 3]


async def test_bad_entries_of_a_batch_fail_alone(admin: Client, depot: str) -> None:
    results = await stage_contents(
        admin,
        [
            ({"path": f"{depot}/../a"}, b"x"),
            ({"path": "\x01/tags/a"}, b"x"),
            ({"path": f"{depot}/a", "hash": compute_hash(b"y")}, b"x"),
            ({"path": f"{depot}/a", "format": "snapshot"}, b"not an encoding"),
            ({"path": f"{depot}/a"}, b"x"),
        ],
    )
    expected = ["invalid_path", "invalid_path", "hash_mismatch", "invalid_request"]
    assert list(map(get_failure, results[:4])) == expected and "receipt" in results[4]
    small = await admin.save_file(f"{depot}/small", b"x")
    large = await admin.save_file(f"{depot}/large", bytes(4 * MIB + 1))
    unknown = {"path": small["path"], "id": "0" * 32}
    frames = await read_batch(admin, [unknown, get_reference(large), get_reference(small)])
    assert [get_failure(result) for result, _ in frames[:2]] == ["not_found", "too_large"]
    assert frames[2][1] == b"x"


async def test_change_with_one_bad_entry_stores_nothing(admin: Client, depot: str) -> None:
    [receipt] = await stage_contents(admin, [({"path": f"{depot}/a"}, b"x")])
    valid = {"path": f"{depot}/a", "source": receipt}
    other_user = await create_user(admin, write=[""])
    for client, entry, status in (
        (admin, {"path": f"{depot}/b", "source": receipt}, 400),
        (admin, {"path": f"{depot}/A", "source": "deletion"}, 400),
        (admin, {"path": f"{depot}2/b", "source": "deletion"}, 400),
        (admin, {"path": f"{depot}/b", "source": "deletion", "parents": ["0" * 32]}, 422),
        (other_user, {"path": f"{depot}/b", "source": "deletion"}, 400),
    ):
        reply = await send_json(client, "POST", "/v1/changes", entries=[valid, entry])
        assert reply.status == status, reply
    assert (await get_json(admin, "list", prefix=depot, deleted="true"))["files"] == []


async def test_downloaded_delta_resumes_and_saves(admin: Client, depot: str) -> None:
    path, base_content = f"{depot}/a", Random(2).randbytes(2 * MIB)
    content = base_content[:1000] + b"edit" + base_content[1000:]
    base = await admin.save_file(path, base_content)
    version = await admin.save_file(path, content, [base])
    target = build_target("delta", path, version=version["id"], base=base["id"])
    delta = await admin.send_request("GET", target)
    body_format = delta.headers["Deltastore-Format"]
    assert body_format == f"delta:{base['hash']}" and delta.size < 1000
    for validator, expected in ((delta.headers["ETag"], delta.body[9:]), ('"old"', delta.body)):
        headers = {"Range": "bytes=9-", "If-Range": validator}
        assert (await admin.send_request("GET", target, headers=headers)).body == expected
    [(result, payload)] = await read_batch(admin, [{**get_reference(version), "base": base["id"]}])
    assert (result["content"]["format"], payload) == (body_format, delta.body)
    reply = await admin.send_save("PUT", path, delta.body, parent=base["id"], format=body_format)
    assert reply.get_json(201)["hash"] == compute_hash(content)
    # The base of a delta must be the parent, so knowing a hash does not reveal its content.
    reply = await admin.send_save("PUT", path, delta.body, format=body_format)
    reply.check_error(400, "invalid_request")


async def test_cut_upload_resumes(cluster: Cluster, admin: Client, depot: str) -> None:
    path, content, upload = f"{depot}/a", Random(3).randbytes(20 * MIB), f"/v1/uploads/{depot}"
    cut_offset = len(content) * 95 // 100
    assert (await admin.send_request("PUT", f"{upload}?path={path}")).get_json()["offset"] == 0
    async with start_request(admin, "PATCH", f"{upload}?offset=0", len(content)) as request:
        await request.send_bytes(content[:cut_offset])

    async def find_problem() -> str | None:
        offset = (await admin.send_request("GET", upload)).get_json()["offset"]
        return None if offset == cut_offset else f"offset={offset}"

    await wait_until(find_problem)
    reply = await admin.send_request("PATCH", f"{upload}?offset={cut_offset + 1}", b"x")
    reply.check_error(400, "invalid_request")
    other_user = await create_user(admin, write=[""])
    (await other_user.send_request("GET", upload)).check_error(404, "not_found")
    offset = cut_offset - 1000  # The overlap is skipped.
    reply = await admin.send_request("PATCH", f"{upload}?offset={offset}", content[offset:])
    assert reply.get_json()["offset"] == len(content)
    saves = [await admin.save_upload(path, depot, content, key=depot) for _ in range(2)]
    version, retry = (save.get_json(201) for save in saves)
    assert (version["hash"], version["id"]) == (compute_hash(content), retry["id"])
    await cluster.sites[2][0].client.check_version(version)
    assert (await admin.send_request("DELETE", upload)).status == 204
    (await admin.send_request("GET", upload)).check_error(404, "not_found")


@pytest.mark.parametrize("is_reset", [False, True], ids=["stalled", "reset"])
async def test_new_append_continues_a_broken_one(admin: Client, depot: str, is_reset: bool) -> None:
    content, upload = Random(4).randbytes(6 * MIB), f"/v1/uploads/{depot}"
    await admin.send_request("PUT", f"{upload}?path={depot}/a")
    async with start_request(admin, "PATCH", f"{upload}?offset=0", len(content)) as stalled:
        await stalled.send_bytes(content[: 3 * MIB])

        async def find_problem() -> str | None:
            offset = (await admin.send_request("GET", upload)).get_json()["offset"]
            return None if offset > 0 else "offset=0"

        await wait_until(find_problem)
        if is_reset:
            await stalled.reset_connection()
        assert (await admin.send_request("PATCH", f"{upload}?offset=0", content)).status == 200
        if not is_reset:
            assert "newer request" in (await stalled.read_reply()).get_json(503)["message"]
    header = {"path": f"{depot}/a", "upload": depot, "hash": compute_hash(content)}
    assert "receipt" in (await stage_contents(admin, [(header, b"")]))[0]


async def test_tag_is_immutable(cluster: Cluster, admin: Client, depot: str) -> None:
    versions = await save_change(admin, {f"{depot}/{name}": b"x" for name in ("a", "b/1", "b/2")})
    target, prefix = f"/v1/tags/{depot}/v1", f"{depot}/"
    tag = (await send_json(admin, "PUT", target, prefix=prefix)).get_json(201)
    await admin.save_file(f"{depot}/a", b"y", versions[:1])
    reply = await send_json(admin, "PUT", target, prefix=prefix)
    reply.check_error(409, "multiple_heads")
    assert tag["manifest"] in reply.get_json(409)["message"]
    entries = list(map(get_reference, versions[::-1]))
    reply = await send_json(admin, "PUT", target, prefix=prefix, entries=entries)
    assert reply.get_json(201)["manifest"] == tag["manifest"]
    await cluster.wait_until_converged()
    remote = cluster.sites[2][0].client
    entries = (await get_json(remote, "tags", f"{depot}/V1"))["entries"]
    assert [entry["id"] for entry in entries] == [version["id"] for version in versions]
    entries = (await get_json(remote, "tags", f"{depot}/v1", prefix=f"{depot}/b/"))["entries"]
    assert get_ids(entries) == get_ids(versions[1:])
    pages = await remote.get_pages("tags", limit=1)
    assert [tag["name"] for page in pages for tag in page["tags"]].count(f"{depot}/v1") == 1
    assert all(depot not in path or path.startswith(prefix) for path in await admin.list_head_ids())


async def test_tag_refuses_unmerged_heads(admin: Client, depot: str) -> None:
    for content in (b"left", b"right"):
        await admin.save_file(f"{depot}/a", content)
    reply = await send_json(admin, "PUT", f"/v1/tags/{depot}", prefix=f"{depot}/")
    reply.check_error(409, "multiple_heads")
    (await admin.send_request("GET", f"/v1/tags/{depot}")).check_error(404, "not_found")


async def test_listing_at_a_time_and_import_right(admin: Client, depot: str) -> None:
    path = f"{depot}/a"
    old = await admin.save_file(path, b"old", author="grace", time="2001-02-03T04:05:06Z")
    assert (old["author"], old["time"]) == ("grace", "2001-02-03T04:05:06Z")
    await admin.save_file(path, b"new", [old])
    listing = await get_json(admin, "list", prefix=path, at="2010-01-01T00:00:00Z")
    assert get_ids(listing["files"][0]["heads"]) == [old["id"]]
    user = await create_user(admin, write=[depot])
    assert (await user.save_file(path, b"x"))["author"] == "ada"
    for query in ({"author": "grace"}, {"time": "2001-02-03T04:05:06Z"}):
        (await user.send_save("PUT", path, b"x", **query)).check_error(403, "forbidden")


async def test_rights_apply_to_every_request(admin: Client, depot: str) -> None:
    secret = await admin.save_file(f"{depot}/artwork/a", b"secret")
    readable = await admin.save_file(f"{depot}/art/a", b"readable")
    user = await create_user(admin, read=[f"{depot}/ART"], write=[f"{depot}/own/"])
    own, secret_path, secret_id = f"{depot}/own/a", secret["path"], secret["id"]
    await user.check_version(readable)
    resources = ("files", "heads", "log", "versions", "signature", "inspect")
    for method, target in (
        *(("GET", build_target(resource, secret_path)) for resource in resources),
        ("GET", build_target("delta", secret_path, version=secret_id)),
        (
            "GET",
            build_target("delta", readable["path"], version=readable["id"], base_path=secret_path),
        ),
        ("GET", build_target("list", prefix=f"{depot}/artwork/")),
        ("PUT", build_target("files", readable["path"])),
        ("DELETE", build_target("files", readable["path"], parent=readable["id"])),
        ("PUT", build_target("files", own, copy_path=secret_path, copy_version=secret_id)),
        ("PUT", f"/v1/uploads/a?path={secret_path}"),
        ("DELETE", f"/v1/tokens/{'0' * 32}"),
        ("POST", "/v1/tokens"),
        ("POST", "/v1/membership"),
    ):
        (await user.send_request(method, target)).check_error(403, "forbidden")
    reference = get_reference(secret)
    for entry in (
        {"path": own, "source": {"copy": reference}},
        {"path": secret_path, "source": "deletion"},
    ):
        reply = await send_json(user, "POST", "/v1/changes", entries=[entry])
        reply.check_error(403, "forbidden")
    reply = await send_json(user, "PUT", f"/v1/tags/{depot}", prefix=f"{depot}/")
    reply.check_error(403, "forbidden")
    frames = [({"path": secret_path}, b"x"), ({"path": own, "copied_from": reference}, b"x")]
    results = await stage_contents(user, frames)
    results += [result for result, _ in await read_batch(user, [reference])]
    results += (await send_json(user, "POST", "/v1/verify", versions=[reference])).get_json()[
        "results"
    ]
    assert list(map(get_failure, results)) == ["forbidden"] * 4
    (await user.read_file(readable["path"], secret_id)).check_error(404, "not_found")


async def test_rights_filter_listings_feeds_and_tags(admin: Client, depot: str) -> None:
    names, prefix = ("art/1", "art/2", "artwork/1", "code/1", "sound/1"), f"{depot}/"
    await save_change(admin, {f"{depot}/{name}": b"x" for name in names})
    await admin.save_file(f"{depot}2/a", b"x")
    await send_json(admin, "PUT", f"/v1/tags/{depot}", prefix=prefix)
    user = await create_user(admin, read=[f"{depot}/art", f"{depot}/sound/", f"{depot}2/"])
    expected = [f"{depot}/art/1", f"{depot}/art/2", f"{depot}/sound/1"]
    pages = await user.get_pages("list", limit=1)
    assert [f["path"] for page in pages for f in page["files"]] == [*expected, f"{depot}2/a"]
    assert [entry["path"] for entry in (await get_json(user, "tags", depot))["entries"]] == expected
    page = {"cursor": (await get_json(user, "list", prefix=prefix))["feed_cursor"], "has_more": 1}
    await save_change(admin, {f"{depot}/{name}": b"x" for name in ("code/2", "sound/2")})
    changed_paths = set()
    while page["has_more"]:
        page = await get_json(user, "feed", prefix=prefix, cursor=page["cursor"])
        changed_paths |= {file["path"] for file in page["files"]}
    assert f"{depot}/sound/2" in changed_paths <= {*expected, f"{depot}/sound/2"}
    outsider = await create_user(admin, read=[f"{depot}2/"])
    (await outsider.send_request("GET", f"/v1/tags/{depot}")).check_error(403, "forbidden")
    assert depot not in [tag["name"] for tag in (await get_json(outsider, "tags"))["tags"]]


async def test_expired_token_is_refused(admin: Client) -> None:
    user = await create_user(admin, read=[""], expires="2020-01-01T00:00:00Z")
    (await user.send_request("GET", "/v1/list")).check_error(401, "unauthenticated")
    await run_cli(admin, "token", "create", "--user=ada", "--expires=soon", expected_status=2)


async def test_input_past_a_limit_is_refused_unread(admin: Client, depot: str) -> None:
    path = f"{depot}/a"
    for method, target, length in (
        ("PUT", build_target("files", path), (64 << 30) + 1),
        ("POST", "/v1/stage", 16 * MIB + 1),
        ("POST", "/v1/changes", 96 * MIB + 1),
        ("PUT", build_target("files", path, message="x" * 16385), 1),
        ("PUT", build_target("files", path, parent=[f"{i:032x}" for i in range(65)]), 1),
    ):
        async with start_request(admin, method, target, length) as request:
            (await request.read_reply()).check_error(413, "too_large")
    body = encode_frames([({"path": path}, b"")] * 4097)
    (await admin.send_request("POST", "/v1/stage", body)).check_error(413, "too_large")
    assert await admin.get_heads(path) == []


async def test_malformed_requests_store_nothing(admin: Client, depot: str) -> None:
    file = f"/v1/files/{depot}/a"
    for method, target, body in (
        ("PUT", f"{file}?parents={'0' * 32}", b"x"),
        ("PUT", f"{file}?parent=xyz", b"x"),
        ("PUT", f"{file}?parent=", b"x"),
        ("PUT", f"{file}?message=%FF", b"x"),
        ("PUT", f"{file}?copy_path=a/b", b""),
        ("PUT", f"{file}?copy_path=a/b&copy_version={'0' * 32}", b"x"),
        ("GET", f"{file}?version=", b""),
        ("GET", "/v1/list?limit=0", b""),
        ("GET", "/v1/list?cursor=abc", b""),
        ("POST", "/v1/stage", encode_frames([({"path": f"{depot}/a"}, b"content")])[:-1]),
        ("POST", "/v1/changes", b'{"entries": []}'),
        ("POST", "/v1/changes", b"[" * 100_000),
    ):
        (await admin.send_request(method, target, body)).check_error(400, "invalid_request")
    async with start_request(admin, "PUT", file, 10) as request:
        await request.send_bytes(b"short")
        request.writer.write_eof()
        (await request.read_reply()).check_error(400, "invalid_request")
    (await admin.send_request("POST", file)).check_error(405, "invalid_request")
    (await admin.send_request("GET", "/v1/other")).check_error(404, "not_found")
    assert await admin.get_heads(f"{depot}/a") == []


async def test_refusal_reaches_a_client_that_is_still_sending(admin: Client) -> None:
    reply = await admin.send_once("PUT", "/v1/files/a//b", bytes(MIB))
    reply.check_error(400, "invalid_path")
    async with start_request(admin, "PUT", "/v1/files/a//b", 32 * MIB) as request:
        await request.send_bytes(bytes(32 * MIB))
        (await request.read_reply()).check_error(400, "invalid_path")


async def test_download_is_never_rendered(admin: Client, depot: str) -> None:
    version = await admin.save_file(f"{depot}/a.html", b"<p>text</p>")
    headers = (await admin.read_file(version["path"])).headers
    assert headers["Content-Type"] == "application/octet-stream"
    assert headers["X-Content-Type-Options"] == "nosniff"
    assert headers["Content-Disposition"] == "attachment"
    target, condition = build_target("files", version["path"]), {"If-None-Match": headers["ETag"]}
    assert (await admin.send_request("GET", target, headers=condition)).status == 304
    await admin.save_file(version["path"], b"<p>text</p>", [version])
    assert (await admin.send_request("GET", target, headers=condition)).status == 200
    # A resumed download of the head must not continue with the bytes of a newer version.
    resumption = {"Range": "bytes=3-", "If-Match": headers["ETag"]}
    assert (await admin.send_request("GET", target, headers=resumption)).status == 412
    resumption["If-Match"] += ", " + (await admin.send_request("HEAD", target)).headers["ETag"]
    assert (await admin.send_request("GET", target, headers=resumption)).body == b"text</p>"
    refusal = await admin.send_request("PUT", target, headers={"If-None-Match": "*"})
    refusal.check_error(400, "invalid_request")


@pytest.mark.parametrize(
    ("query", "headers"),
    [
        ("", {"Content-Range": "bytes 100-106/107"}),
        ("", {"Content-Encoding": "gzip"}),
        ("", {"Content-Type": "multipart/form-data; boundary=x"}),
        ("?attribute=a=1&attribute=a=2", {}),
        ("?time=-000100-01-01T00:00:00Z", {}),
    ],
)
async def test_save_that_would_be_misread_is_refused(
    admin: Client, depot: str, query: str, headers: dict[str, str]
) -> None:
    reply = await admin.send_request("PUT", f"/v1/files/{depot}/a{query}", b"content", headers)
    reply.check_error(400, "invalid_request")
    (await admin.send_request("GET", f"/v1/heads/{depot}/a")).check_error(404, "not_found")


async def test_request_without_parameters_refuses_one(admin: Client, depot: str) -> None:
    reply = await admin.send_request("GET", f"/v1/heads/{depot}/a?at=2020-01-01T00:00:00Z")
    reply.check_error(400, "invalid_request")


async def test_monitoring_endpoints(admin: Client, depot: str) -> None:
    anonymous = Client(admin.session, admin.url, None)
    assert (await anonymous.send_request("GET", "/healthz")).status == 200
    document = json.loads((await anonymous.send_request("GET", "/v1/openapi.json")).body)
    for path, operations in document["paths"].items():
        for method, operation in operations.items():
            reply = await anonymous.send_request(method.upper(), path.translate({123: "", 125: ""}))
            assert reply.status == (200 if "security" in operation else 401), reply
    name = 'request_errors_total{operation="get_heads",code="not_found"}'
    error_count = await read_metric(admin, name)
    await admin.get_heads(f"{depot}/a")
    assert await read_metric(admin, name) == error_count + 1
    assert await read_metric(admin, "ready") == 1


async def test_upload_crosses_the_wan_before_its_save(
    cluster: Cluster, admin: Client, depot: str
) -> None:
    async def sum_wan_bytes() -> int:
        replies = [await node.client.send_request("GET", "/v1/status") for node in cluster.sites[0]]
        return sum(reply.get_json()["wan_bytes_sent"] for reply in replies)

    path, content, upload = f"{depot}/a", Random(5).randbytes(20 * MIB), f"/v1/uploads/{depot}"
    initial_bytes = await sum_wan_bytes()
    await admin.send_request("PUT", f"{upload}?path={path}&size={len(content)}")
    await admin.send_request("PATCH", f"{upload}?offset=0", content[: 12 * MIB])

    async def find_problem() -> str | None:
        sent_bytes = await sum_wan_bytes() - initial_bytes
        return None if sent_bytes > 2 * 10 * MIB else f"sent_bytes={sent_bytes}"

    await wait_until(find_problem)
    await admin.send_request("PATCH", f"{upload}?offset={12 * MIB}", content[12 * MIB :])
    version = (await admin.save_upload(path, depot, content)).get_json(201)
    assert version["hash"] == compute_hash(content)
    await cluster.sites[2][0].client.check_version(version)


async def test_base_gives_its_storage_key_and_shows_in_no_version(
    admin: Client, depot: str
) -> None:
    first = await admin.save_file(f"{depot}/v1", b"first" * 1000)
    base = {"version": get_reference(first)}
    [receipt] = await stage_contents(admin, [({"path": f"{depot}/v2", "base": base}, b"second")])
    entries = [
        {"path": f"{depot}/v2", "source": receipt},
        {"path": f"{depot}/v3", "source": {"base": {"staged": {"path": f"{depot}/v2", **receipt}}}},
        {"path": f"{depot}/v4", "source": {"base": base}},
    ]
    reply = await send_json(admin, "POST", "/v1/changes", entries=entries)
    versions = reply.get_json(201)["versions"]
    assert [version["size"] for version in versions] == [6, 6, 5000]
    for version in versions:
        assert (version["storage_key"], version["copied_from"]) == (first["storage_key"], None)
        await admin.check_version(version)


async def test_base_must_be_readable_or_staged_by_the_user(admin: Client, depot: str) -> None:
    base = {"version": get_reference(await admin.save_file(f"{depot}/secret", b"secret"))}
    user, path = await create_user(admin, write=[f"{depot}/public/"]), f"{depot}/public/a"
    [result] = await stage_contents(user, [({"path": path, "base": base}, b"guess")])
    assert result["failure"]["error"] == "forbidden"
    [receipt] = await stage_contents(admin, [({"path": path}, b"of another user")])
    for source, status, code in (
        (base, 403, "forbidden"),
        ({"staged": {"path": path, **receipt}}, 400, "invalid_request"),
    ):
        entries = [{"path": path, "source": {"base": source}}]
        (await send_json(user, "POST", "/v1/changes", entries=entries)).check_error(status, code)
    assert await admin.get_heads(path) == []


async def test_full_batch_of_reads_may_have_the_longest_paths(admin: Client, depot: str) -> None:
    version = await admin.save_file(f"{depot}/a" + "\u00e9" * 495, b"content")
    entry = get_reference(version) | {"base": version["id"], "base_path": version["path"]}
    frames = await read_batch(admin, [entry] * 4096)
    assert len(frames) == 4096 and all(payload for _, payload in frames)


async def test_upload_above_the_content_limit_is_refused_at_once(admin: Client, depot: str) -> None:
    target = f"/v1/uploads/{depot}?path={depot}/a&size={(64 << 30) + 1}"
    (await admin.send_request("PUT", target)).check_error(413, "too_large")
