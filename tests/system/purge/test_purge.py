"""`deltastore purge` on real processes: the bytes leave every file, and the rest stays usable."""

import asyncio
import os
from contextlib import asynccontextmanager, suppress
from pathlib import Path
from random import Random

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from cluster import Client, build_target, compute_hash, wait_until
from operations import (
    MIB,
    create_user,
    get_reference,
    open_dev,
    read_batch,
    run_cli,
    send_json,
    stage_contents,
)

SECRET = Random(0).randbytes(300)


def list_files_with(pattern, directory, processes=()):
    """Search the files under directory, and the unnamed ones that processes have open."""
    paths = [path for path in Path(directory).rglob("*") if path.is_file()]
    found = []
    for path in [*paths, *(path for p in processes for path in (p.directory / "fd").iterdir())]:
        with suppress(OSError):
            if path.is_file() and pattern in path.read_bytes():
                found.append(os.path.realpath(path))
    return found


async def wait_until_erased(cluster, purged_count):
    expected = {"purged_count": purged_count, "erased_count": purged_count}
    await wait_until(lambda: cluster.find_status_problem(cluster.nodes, **expected))
    await cluster.wait_until_converged()
    processes = [node.process for node in cluster.nodes]
    assert list_files_with(SECRET[100:200], cluster.directory / "cluster", processes) == []


async def test_purge_erases_shared_contents_from_every_file_and_harms_no_other(tmp_path):
    async with open_dev(sites=3, nodes=2) as cluster:
        admin, rng = cluster.nodes[0].client, Random(1)
        kept, leaks = [], []
        for path, size in (("game/small", 20_000), ("game/large", 9 * MIB)):
            content = rng.randbytes(size)
            # In the large file, the secret is in the snapshot on which all versions depend.
            parents = [] if size > MIB else [await admin.save_file(path, content)]
            leaks.append(await admin.save_file(path, SECRET + content, parents))
            kept += parents
            parents = leaks[-1:]
            for _ in range(3):
                content += rng.randbytes(50)
                parents = [await admin.save_file(path, content, parents)]
                kept += parents
        await run_cli(admin, "branch", "create", "game/", "release/", "--change", "2")
        source = {"copy_path": "game/large", "copy_version": leaks[1]["id"]}
        copy = (await admin.send_save("PUT", "archive/large", **source)).get_json(201)
        (branched,) = await admin.get_heads("release/small")
        await cluster.wait_until_converged()
        for node in cluster.nodes:
            await run_cli(node.client, "get", "archive/large", "-o", tmp_path / "cached")
            await node.client.check_version(leaks[0])

        arguments = ("purge", "game/small", "--version", leaks[0]["id"][:8])
        writer = await create_user(admin, write=[""])
        assert (await run_cli(writer, *arguments, "--yes", expected_status=1))[
            "error"
        ] == "forbidden"
        preview = await run_cli(admin, *arguments)
        assert [version["id"] for version in preview["versions"]] == [
            leaks[0]["id"],
            branched["id"],
        ]
        assert preview["purge"] is None and await admin.check_version(leaks[0]) >= 0

        absent = cluster.sites[2]
        cluster.kill_nodes(absent)
        arguments += ("--yes", "-m", "leaked key")
        purge = (await run_cli(admin, *arguments, expected_status=4))["purge"]
        assert purge["unconfirmed_nodes"] == {absent[0].site: [node.name for node in absent]}
        await run_cli(admin, "purge", "archive/large", "--yes", expected_status=4)
        (await cluster.sites[1][1].client.read_file("archive/large")).check_error(410, "purged")
        assert list_files_with(SECRET[100:200], cluster.directory / "cluster")
        cluster.restart_nodes(absent)
        (await absent[0].client.read_file("release/small")).check_error(410, "purged")
        await wait_until_erased(cluster, 2)
        assert (await run_cli(admin, *arguments))["purge"]["id"] == purge["id"]

        for node in cluster.nodes:
            for version in (*leaks, branched, copy):
                path, id_ = version["path"], version["id"]
                (await node.client.read_file(path, id_)).check_error(410, "purged")
                for resource, query in (("delta", {}), ("chunks", {"index": 0})):
                    target = build_target(resource, path, version=id_, **query)
                    (await node.client.send_request("GET", target)).check_error(410, "purged")
            ((result, _),) = await read_batch(
                node.client, [{"path": "game/small", "id": leaks[0]["id"]}]
            )
            assert "purged" in str(result)
            for version in kept:
                await node.client.check_version(version)
        log = (await run_cli(admin, "log", "game/small"))["versions"]
        assert [version["id"] for version in log if version.get("purged")] == [leaks[0]["id"]]
        first, second = (await run_cli(admin, "purge", "--list"))["purges"]
        assert (first["path"], first["reason"]) == ("game/small", "leaked key")
        assert (first["author"], second["hashes"]) == (leaks[0]["author"], [copy["hash"]])
        assert (await run_cli(admin, "verify"))["failures"] == []
        (await admin.send_save("PUT", "other/large", **source)).check_error(410, "purged")
        purged_frame = (
            {"path": "game/small", "hash": leaks[0]["hash"]},
            b"refused before it is read",
        )
        assert (await stage_contents(admin, [purged_frame]))[0]["failure"]["error"] == "purged"
        again = ("put", tmp_path / "cached", "archive/large", "--parent", copy["id"])
        assert (await run_cli(admin, *again, expected_status=1))["error"] == "purged"
        await wait_until_erased(cluster, 2)


async def test_workspaces_sync_around_a_purged_version_and_save_on_top_of_it(tmp_path):
    async with open_dev() as cluster:
        admin, rng = cluster.nodes[0].client, Random(2)
        contents = {name: rng.randbytes(size) for name, size in (("a", 500), ("b", 6 * MIB))}
        await admin.save_file("game/other", b"other")
        for name, content in contents.items():
            await admin.save_file(f"game/{name}", SECRET + content)
        for name in ("author", "holder"):
            await run_cli(admin, "clone", "game", tmp_path / name)
        await run_cli(admin, "tag", "create", "build", "--prefix", "game/")
        for name in contents:
            await run_cli(admin, "purge", f"game/{name}", "--yes")
        await wait_until_erased(cluster, 2)

        report = await run_cli(admin, "clone", "game", tmp_path / "reader", expected_status=1)
        assert str(report).count("is purged") == 2, report
        assert sorted(path.name for path in (tmp_path / "reader").glob("[!.]*")) == ["other"]
        for revision in (("--tag", "build"), ()):
            branch = await run_cli(
                admin, "branch", "create", "game", f"b{len(revision)}", *revision
            )
            assert (branch["file_count"], branch["purged_paths"]) == (1, ["game/a", "game/b"])
        for name, content in contents.items():
            (tmp_path / "author" / name).write_bytes(content)
        await run_cli(admin, "save", "-m", "Remove the key", cwd=tmp_path / "author")
        for workspace in (tmp_path / "reader", tmp_path / "holder"):
            await run_cli(admin, "sync", cwd=workspace)
            assert {name: (workspace / name).read_bytes() for name in contents} == contents
        await wait_until_erased(cluster, 2)


async def test_requests_that_would_erase_nothing_are_refused():
    async with open_dev() as cluster:
        admin = cluster.nodes[0].client
        empty = await admin.save_file("game/empty", b"")
        for versions, status in (([empty["id"]], 400), ([], 400), (["0" * 32], 404)):
            reply = await send_json(
                admin, "POST", "/v1/purges", path="game/empty", versions=versions
            )
            reply.check_error(status, "invalid_request", "not_found")
        assert (await run_cli(admin, "purge", "game/absent", expected_status=1))[
            "error"
        ] == "not_found"
        assert (await run_cli(admin, "purge", "--list"))["purges"] == []
        await admin.check_version(empty)


async def test_contents_of_failed_saves_are_purged_by_their_hash():
    async with open_dev() as cluster:
        admin = cluster.nodes[0].client
        kept = await admin.save_file("game/old", b"kept")
        headers = [{"path": "game/old", "parent": kept["id"]}, {"path": "game/new"}]
        await stage_contents(cluster.nodes[1].client, [(header, SECRET) for header in headers])
        assert list_files_with(SECRET[100:200], cluster.directory / "cluster")
        arguments = ("--hash", compute_hash(SECRET), "--yes")
        refusal = await run_cli(admin, "purge", "game/other", *arguments, expected_status=1)
        assert refusal["error"] == "not_found"
        for header in headers:
            assert (await run_cli(admin, "purge", header["path"], *arguments))["versions"] == []
        await wait_until_erased(cluster, 2)
        await admin.check_version(kept)


async def test_status_counts_the_bytes_of_an_abandoned_save():
    async with open_dev() as cluster:
        admin, rng = cluster.nodes[0].client, Random(3)
        await asyncio.gather(
            *(admin.save_file(f"game/{i}", rng.randbytes(50_000)) for i in range(9))
        )
        await stage_contents(admin, [({"path": "game/abandoned"}, rng.randbytes(20_000))])

        async def find_problem():
            unnamed_bytes = (await admin.get_status())["unnamed_bytes"] or 0
            return None if 20_000 <= unnamed_bytes < 21_000 else f"{unnamed_bytes=}"

        await wait_until(find_problem)


async def test_node_refuses_a_new_file_under_a_full_storage_key(tmp_path):
    async with open_dev("--set", f"limits.storage_key_bytes_max={MIB}") as cluster:
        admin, content = cluster.nodes[0].client, Random(4).randbytes(MIB - 20_000)
        first = await admin.save_file("game/shot_v1.bin", content)
        header = {"path": "game/other", "base": {"version": get_reference(first)}}
        frame = (header | {"hash": compute_hash(filler := Random(5).randbytes(30_000))}, filler)
        for _ in range(2):
            assert "receipt" in (await stage_contents(admin, [frame]))[0]
        (result,) = await stage_contents(admin, [(header, b"other")])
        assert result["failure"]["error"] == "too_large"

        await run_cli(admin, "clone", "game", tmp_path / "workspace")
        (tmp_path / "workspace/copy.bin").write_bytes(content)
        (tmp_path / "workspace/shot_v2.bin").write_bytes(content + b"edit")
        await run_cli(admin, "save", "-m", "Save as", cwd=tmp_path / "workspace")
        copy, edit = [(await admin.get_heads(f"game/{n}.bin"))[0] for n in ("copy", "shot_v2")]
        assert copy["storage_key"] == first["storage_key"] != edit["storage_key"]
        await admin.check_version(edit)


async def test_repeated_purge_of_a_path_keeps_a_version_that_was_saved_since():
    async with open_dev() as cluster:
        admin, arguments = cluster.nodes[0].client, ("purge", "game/config", "--yes")
        leaked = await admin.save_file("game/config", SECRET)
        purge = (await run_cli(admin, *arguments))["purge"]
        first_run = await run_cli(admin, *arguments)
        assert first_run["kept"] == []
        clean = await admin.save_file("game/config", b"clean", [leaked])
        refusal = await run_cli(admin, *arguments, expected_status=3)
        assert refusal["purge"] is None
        digest = ("--digest", first_run["digest"])
        repetition = await run_cli(admin, *arguments, *digest, expected_status=3)
        assert repetition["purge"]["id"] == purge["id"]
        assert [version["id"] for version in repetition["kept"]] == [clean["id"]]
        await admin.check_version(clean)
        await run_cli(admin, *arguments, "--digest", refusal["digest"])
        (await admin.read_file(clean["path"], clean["id"])).check_error(410, "purged")


async def test_digest_names_only_the_previewed_versions_of_its_file():
    async with open_dev() as cluster:
        admin, arguments = cluster.nodes[0].client, ("purge", "game/config")
        other = await admin.save_file("game/other", b"other")
        first = await admin.save_file("game/config", b"first")
        leaked = await admin.save_file("game/config", SECRET, [first])
        options = ("--digest", (await run_cli(admin, *arguments))["digest"], "--yes")
        clean = await admin.save_file("game/config", b"clean", [leaked])
        refusal = await run_cli(admin, "purge", "game/other", *options, expected_status=3)
        assert "does not match" in refusal["message"]
        await run_cli(admin, *arguments, *options, expected_status=3)
        for version in (first, leaked):
            (await admin.read_file(version["path"], version["id"])).check_error(410, "purged")
        for version in (other, clean):
            await admin.check_version(version)


async def test_purge_of_a_directory_names_the_cause():
    async with open_dev() as cluster:
        admin = cluster.nodes[0].client
        await admin.save_file("builds/001/engine.dll", SECRET)
        for path in ("builds", "builds/001", "builds/001/"):
            refusal = await run_cli(admin, "purge", path, "--yes", expected_status=1)
            assert "is a directory" in refusal["message"]
        refusal = await run_cli(admin, "purge", "builds/00", "--yes", expected_status=1)
        assert refusal["error"] == "not_found"


async def test_purge_of_a_copy_that_is_already_purged_keeps_its_later_version():
    async with open_dev() as cluster:
        admin = cluster.nodes[0].client
        leaked = await admin.save_file("game/config", SECRET)
        source = {"copy_path": leaked["path"], "copy_version": leaked["id"]}
        copy = (await admin.send_save("PUT", "release/config", **source)).get_json(201)
        await run_cli(admin, "purge", leaked["path"], "--yes")
        clean = await admin.save_file(copy["path"], b"clean", [copy])
        await run_cli(admin, "purge", copy["path"], "--yes", expected_status=3)
        await admin.check_version(clean)


async def test_repetitions_keep_the_ancestors_of_a_purged_version():
    async with open_dev() as cluster:
        admin, arguments = cluster.nodes[0].client, ("purge", "game/config", "--yes")
        first = await admin.save_file("game/config", b"first")
        leaked = await admin.save_file("game/config", SECRET, [first])
        await run_cli(admin, *arguments, "--version", leaked["id"])
        for _ in range(2):
            await run_cli(admin, *arguments, expected_status=3)
            await admin.check_version(first)


async def test_repeated_purge_keeps_a_later_copy_of_another_file_with_equal_bytes():
    async with open_dev() as cluster:
        admin, arguments = cluster.nodes[0].client, ("purge", "game/config", "--yes")
        template = await admin.save_file("game/template", b"defaults")
        first = await admin.save_file("game/config", b"defaults")
        leaked = await admin.save_file("game/config", SECRET, [first])
        arguments += ("--digest", (await run_cli(admin, *arguments[:-1]))["digest"])
        await run_cli(admin, *arguments)
        query = {"copy_path": template["path"], "copy_version": template["id"]}
        (await admin.send_save("PUT", "game/config", parent=leaked["id"], **query)).get_json(201)
        await run_cli(admin, *arguments, expected_status=3)
        await admin.check_version(template)


async def test_purge_of_a_path_after_one_of_a_hash_keeps_a_copy_of_another_file():
    async with open_dev() as cluster:
        admin, arguments = cluster.nodes[0].client, ("purge", "game/config", "--yes")
        template = await admin.save_file("game/template", b"defaults")
        await stage_contents(admin, [({"path": "game/config"}, b"defaults")])
        await run_cli(admin, *arguments, "--hash", template["hash"])
        query = {"copy_path": template["path"], "copy_version": template["id"]}
        copy = (await admin.send_save("PUT", "game/config", **query)).get_json(201)
        refusal = await run_cli(admin, *arguments, expected_status=3)
        assert refusal["purge"] is None and copy["id"] in str(refusal["versions"])
        await admin.check_version(template)


@asynccontextmanager
async def open_intercepting_proxy(client, intercept_request):
    """Forward each request for which intercept_request returns no response."""

    async def forward_request(request):
        if (response := await intercept_request(request)) is not None:
            return response
        reply = await client.send_request(request.method, request.path_qs, await request.read())
        return web.Response(
            status=reply.status,
            body=reply.body,
            headers={"Content-Type": reply.headers.get("Content-Type", "")},
        )

    async with RawTestServer(forward_request) as server:
        yield Client(client.session, f"http://127.0.0.1:{server.port}", client.token)


@pytest.mark.parametrize("names_digest", [False, True])
async def test_repeated_purge_keeps_a_later_version_although_no_site_has_the_first_run(
    names_digest,
):
    async with open_dev() as cluster:
        admin, arguments = cluster.nodes[0].client, ("purge", "game/config", "--yes")
        # The second failure ends the retries.
        failures = iter([(504, "outcome_unknown"), (400, "invalid_request")])

        async def fail_purge(request):
            if (request.method, request.path) == ("POST", "/v1/purges"):
                status, code = next(failures)
                return web.json_response({"error": code, "message": "injected"}, status=status)

        leaked = await admin.save_file("game/config", SECRET)
        if names_digest:
            arguments += ("--digest", (await run_cli(admin, *arguments[:-1]))["digest"])
        async with open_intercepting_proxy(admin, fail_purge) as proxy:
            await run_cli(proxy, *arguments, expected_status=4, DELTASTORE_DISCOVER_NODES="false")
        clean = await admin.save_file("game/config", b"clean", [leaked])
        await run_cli(admin, *arguments, expected_status=3)
        await admin.check_version(clean)
        reply = await admin.read_file(leaked["path"], leaked["id"])
        assert reply.status == (410 if names_digest else 200)


async def test_purge_selects_a_version_that_arrives_with_its_preview():
    async with open_dev() as cluster:
        admin = cluster.nodes[0].client
        versions = [await admin.save_file("game/config", SECRET)]

        async def save_before_preview(request):
            if request.path == "/v1/purges/preview" and len(versions) == 1:
                versions.append(await admin.save_file("game/config", SECRET * 2, versions))

        arguments = ("purge", "game/config", "--yes")
        async with open_intercepting_proxy(admin, save_before_preview) as proxy:
            preview = await run_cli(
                proxy, *arguments, expected_status=3, DELTASTORE_DISCOVER_NODES="false"
            )
        await run_cli(admin, *arguments, "--digest", preview["digest"])
        for version in versions:
            (await admin.read_file(version["path"], version["id"])).check_error(410, "purged")


async def fetch_purged_sizes(admin, commit):
    reply = await send_json(admin, "POST", "/v1/purges/repository", commits=[commit])
    sizes = reply.get_json()["sizes"]
    return await fetch_purged_sizes(admin, commit) if sizes is None else sizes


async def test_saved_content_belongs_to_the_innermost_import_without_a_mark_of_its_prefix():
    async with open_dev() as cluster:
        admin = cluster.nodes[0].client
        for name in ("tools", "game"):
            attributes = {"attribute": f"git_commit={name}"}
            (await admin.send_save("PUT", f"shared/{name}/a", b"1", **attributes)).get_json(201)
        leaked = await admin.save_file("shared/game/keys/key", SECRET)
        # The start of an import is its first numbered change.
        assert (await admin.send_request("GET", "/v1/position?prefix=shared/")).status == 200
        await run_cli(admin, "purge", leaked["path"], "--yes")
        assert await fetch_purged_sizes(admin, "game") == {leaked["hash"]: len(SECRET)}
        assert await fetch_purged_sizes(admin, "tools") == {}


async def test_repository_purges_need_the_import_right_and_cover_every_page_of_the_search():
    async with open_dev() as cluster:
        admin = cluster.nodes[0].client
        leaked = await admin.save_file("game/key", SECRET)
        source = {"copy_path": leaked["path"], "copy_version": leaked["id"]}
        # More than one step of the search reads, and than one reply holds.
        for start in range(0, 1100, 50):
            paths = [f"game/copies/{index}" for index in range(start, start + 50)]
            await asyncio.gather(*(admin.send_save("PUT", path, **source) for path in paths))
        # As releases through 0.3.0 imported it.
        attributes = {"attribute": "git_commit=abc"}
        (await admin.send_save("PUT", "game/imported", **source, **attributes)).get_json(201)
        await run_cli(admin, "purge", "game/key", "--yes")
        assert await fetch_purged_sizes(admin, "abc") == {leaked["hash"]: len(SECRET)}
        assert await fetch_purged_sizes(admin, "other") == {}
        writer = await create_user(admin, write=[""])
        reply = await send_json(writer, "POST", "/v1/purges/repository", commits=["abc"])
        reply.check_error(403, "forbidden")


async def test_concurrent_requests_for_repository_purges_fail_together():
    async with open_dev(sites=3) as cluster:
        admin = cluster.nodes[0].client
        await admin.save_file("game/key", SECRET)
        await run_cli(admin, "purge", "game/key", "--yes")
        await wait_until_erased(cluster, 1)
        cluster.kill_nodes(cluster.nodes[1:])
        # Each search waits 4 s for the other sites, so in series the last would end after 256 s.
        request = ("POST", "/v1/purges/repository", b'{"commits": ["abc"]}')
        replies = await asyncio.gather(
            *(admin.send_once(*request, timeout_s=60) for _ in range(64))
        )
        assert {reply.status for reply in replies} == {503}
        assert any(b"may have purged versions" in reply.body for reply in replies)


async def test_preview_names_the_sites_that_may_have_more_versions():
    async with open_dev(sites=3) as cluster:
        admin = cluster.nodes[0].client
        await admin.save_file("game/config", SECRET)
        await cluster.wait_until_converged()
        cluster.kill_nodes(cluster.nodes[1:])
        assert (await run_cli(admin, "purge", "game/config"))["missing_sites"] == ["b", "c"]
