"""A proxy fetches each content once, serves only what its site would, and survives faults."""

import asyncio
import json
import os
import signal
import ssl
import subprocess
from contextlib import AsyncExitStack
from dataclasses import replace
from random import Random
from urllib.parse import urlsplit

from cluster import build_target, compute_hash, gather_results, wait_until
from farms.mounts import mount_file_system, open_mount, run_program
from farms.proxies import open_link, open_proxy, wait_until_numbered
from operations import (
    MIB,
    create_user,
    get_reference,
    open_dev,
    read_batch,
    run_cli,
    save_change,
    send_json,
    start_request,
)

SIZES = {"empty": 0, "small": 3000, "other": 4000, "medium": 300_000, "large": 5 * MIB}
TOTAL_BYTES = sum(SIZES.values())
FIXED_URL = {"DELTASTORE_DISCOVER_NODES": "false"}


async def save_files(client, prefix):
    """Return the contents and the versions, by name."""
    rng = Random(prefix)
    files = {name: rng.randbytes(size) for name, size in SIZES.items()}
    versions = await save_change(client, {f"{prefix}/{name}": files[name] for name in files})
    await wait_until_numbered(client, f"{prefix}/")
    return files, {version["path"].removeprefix(f"{prefix}/"): version for version in versions}


def check_files(root, files):
    actual = {path.name: compute_hash(path.read_bytes()) for path in root.glob("[a-z]*")}
    assert actual == {name: compute_hash(content) for name, content in files.items()}


async def check_clone(client, prefix, root, files, **variables):
    await run_cli(client, "clone", prefix, root, **variables)
    check_files(root, files)


def list_cached_files(directory):
    return [path for path in directory.rglob("*") if path.is_file() and path.name != "index"]


async def wait_until_erased(directory, contents):
    async def find_problem():
        try:
            stored = {path: path.read_bytes() for path in list_cached_files(directory)}
        except FileNotFoundError as error:
            return str(error)
        paths = [path for path in stored if any(c[100:132] in stored[path] for c in contents)]
        return f"paths={paths} hold the contents" if paths else None

    await wait_until(find_problem)


async def list_outcomes(client, version):
    """Return `ok` or the error code of each way to read version."""
    outcomes = []
    for options in ({}, {"chunk": 0}, {"lookup_only": True}):
        entries = [get_reference(version) | options]
        reply = await send_json(client, "POST", "/v1/read", entries=entries)
        if reply.status != 200:
            outcomes.append(reply.get_error_code())
            continue
        [(result, payload)] = await read_batch(client, entries)
        assert "failure" not in result or not payload
        outcomes.append(result["failure"]["error"] if "failure" in result else "ok")
    reply = await client.read_file(version["path"], version["id"])
    return [*outcomes, "ok" if reply.status == 200 else reply.get_error_code()]


async def test_concurrent_clones_fetch_each_content_once_and_an_edit_as_a_delta(tmp_path):
    async with open_dev() as cluster, open_link(cluster.nodes[0].client, 0.05) as link:
        admin, directory = cluster.nodes[0].client, tmp_path / "proxy"
        files, versions = await save_files(admin, "farm")
        agents = [await create_user(admin, f"agent{i}", read=["farm/"]) for i in range(4)]
        async with open_proxy(link.client, directory, **FIXED_URL) as proxy:
            await gather_results(
                check_clone(proxy.route_client(agent), "farm", tmp_path / str(index), files)
                for index, agent in enumerate(agents)
            )
            # The site's nodes are reachable too, but no agent has bypassed the proxy.
            assert await proxy.read_counter("served_bytes") >= len(agents) * TOTAL_BYTES
            assert await proxy.read_counter("fetched_bytes") == TOTAL_BYTES
            assert await proxy.read_counter("lookups") == len(files)
            assert await proxy.read_counter("fetched_pages") == 1
            assert TOTAL_BYTES < link.byte_count < 1.1 * TOTAL_BYTES
        async with open_proxy(link.client, directory, **FIXED_URL) as proxy:
            for name in ("medium", "large"):
                files[name] = files[name][:999] + b"edit" + files[name][999:]
                versions[name] = await admin.save_file(
                    f"farm/{name}", files[name], [versions[name]]
                )
            link.byte_count = 0
            await check_clone(proxy.route_client(agents[0]), "farm", tmp_path / "edited", files)
            for version in versions.values():
                await proxy.client.check_version(version)
            assert link.byte_count < SIZES["medium"] / 2


async def test_a_copy_is_fetched_as_a_delta_against_the_base_that_the_client_names(
    cluster, tmp_path
):
    admin = cluster.nodes[0].client
    files, versions = await save_files(admin, "copies")
    source, content = versions["medium"], files["medium"] + b"edit"
    origin = {"copy_path": source["path"], "copy_version": source["id"]}
    parent = (await admin.send_save("PUT", "copies/copy", **origin)).get_json(201)
    copy = await admin.save_file("copies/copy", content, [parent])
    async with open_link(admin) as link, open_proxy(link.client, tmp_path, **FIXED_URL) as proxy:
        await proxy.client.check_version(source)
        link.byte_count = 0
        entry = get_reference(copy) | {"base": source["id"], "base_path": source["path"]}
        assert (await read_batch(proxy.client, [entry]))[0][1] == content
        assert link.byte_count < len(content) / 2


async def test_every_client_works_through_a_proxy(cluster, tmp_path):
    admin, root = cluster.nodes[0].client, tmp_path / "first"
    files, versions = await save_files(admin, "clients")
    async with open_proxy(admin, tmp_path / "proxy") as proxy:
        client = proxy.client
        login = await run_cli(client, "login", client.url)
        assert login["urls"] == [client.url]
        await check_clone(client, "clients", root, files)
        await check_clone(client, "clients", tmp_path / "second", files)
        files |= {"new": Random(1).randbytes(20 * MIB), "large": files["large"] + b"edit"}
        for name in ("new", "large"):
            (root / name).write_bytes(files[name])
        await run_cli(client, "save", "-m", "through the proxy", cwd=root)
        await run_cli(client, "sync", cwd=tmp_path / "second")
        check_files(tmp_path / "second", files)
        async with open_mount(client, "clients", tmp_path / "mount"):
            await asyncio.to_thread(check_files, tmp_path / "mount", files)
        await run_cli(client, "get", "clients/new", "-o", tmp_path / "new")
        assert (tmp_path / "new").read_bytes() == files["new"]
        for content in (b"one", b"two"):
            await client.save_file("clients/é f", content)
        large = build_target("files", "clients/large", version=versions["large"]["id"])
        batch = json.dumps({"entries": [get_reference(versions["small"])]}).encode()
        for request in [
            ("GET", large),
            ("HEAD", large),
            ("GET", large, None, {"Range": "bytes=5-9"}),
            ("GET", large, None, {"If-None-Match": f'"{versions["large"]["id"]}"'}),
            ("GET", large + "&version=0"),
            ("GET", build_target("files", "clients/empty")),
            ("GET", build_target("files", "CLIENTS/SMALL")),
            ("GET", build_target("files", "clients/é f")),
            ("GET", build_target("files", "clients/absent")),
            ("GET", "/v1/tree/pages?prefix=clients/&number=1"),
            ("GET", "/v1/tree/pages?prefix=clients&number=1"),
            ("GET", "/"),
            ("POST", "/v1/read", batch),
            ("POST", "/v1/read", batch, {"Accept-Encoding": "gzip, zstd"}),
            ("POST", "/v1/read", b"{"),
            ("PUT", "/v1/files/clients/coded", b"x", {"Content-Encoding": "gzip"}),
        ]:
            actual, expected = (
                await client.send_request(*request),
                await admin.send_request(*request),
            )
            assert (actual.status, actual.hash) == (expected.status, expected.hash), actual
            for name in ("Content-Type", "ETag", "Cache-Control", "Content-Security-Policy"):
                assert actual.headers.get(name) == expected.headers.get(name), (request, name)
        for version in (versions["large"], versions["small"] | {"id": versions["large"]["id"]}):
            assert await list_outcomes(client, version) == await list_outcomes(admin, version)


async def test_rights_and_revocations_apply_to_cached_contents_and_pages(tmp_path):
    async with open_dev() as cluster, open_proxy(cluster.nodes[0].client, tmp_path / "p") as proxy:
        admin = cluster.nodes[0].client
        files, versions = await save_files(admin, "game/secret")
        secret = versions["medium"]
        await admin.save_file("game/public", b"public")
        users = [await create_user(admin, name, read=["game/"]) for name in ("ada", "kim", "lee")]
        ada, kim, lee = map(proxy.route_client, users)
        stranger = proxy.route_client(await create_user(admin, "sam", read=["other/"]))
        page = "/v1/tree/pages?prefix=game/&number=1"
        for user in (ada, kim, lee):
            assert await list_outcomes(user, secret) == ["ok"] * 4
            await run_cli(user, "clone", "game", tmp_path / compute_hash(user.token.encode()))
            assert (await user.send_request("GET", page)).status == 200
        await run_cli(admin, "access", "deny", "kim", "game/secret")
        await run_cli(admin, "token", "revoke", lee.token)
        for user, code in [
            (kim, "forbidden"),
            (stranger, "forbidden"),
            (lee, "unauthenticated"),
            (replace(ada, token=None), "unauthenticated"),
            (ada, "ok"),
        ]:
            assert await list_outcomes(user, secret) == [code] * 4
            expected = await replace(user, url=admin.url).send_request("GET", page)
            assert (await user.send_request("GET", page)).body == expected.body
        await check_clone(kim, "game", tmp_path / "denied", {"public": b"public"})
        # A base that the token may not read discloses nothing.
        [public] = await admin.get_heads("game/public")
        entry = get_reference(public) | {"base": secret["id"], "base_path": secret["path"]}
        assert (await read_batch(kim, [entry]))[0][1] == b"public"
        # No request borrows the proxy's own token.
        for method, target in [
            ("GET", "/metrics"),
            ("GET", "/v1/layout"),
            ("DELETE", "/v1/files/a/b"),
        ]:
            reply = await replace(ada, token=None).send_request(method, target)
            reply.check_error(401, "unauthenticated")
        (await ada.send_save("PUT", "game/new", files["small"])).check_error(403, "forbidden")


async def test_a_purge_is_refused_at_once_and_erased_by_the_next_sweep(tmp_path):
    async with open_dev() as cluster:
        admin, directory = cluster.nodes[0].client, tmp_path / "proxy"
        files, versions = await save_files(admin, "purge")
        owner = await create_user(admin, "proxy", read=[""])
        async with open_proxy(owner, directory) as proxy:
            await check_clone(proxy.client, "purge", tmp_path / "clone", files)
            stored = b"".join(path.read_bytes() for path in list_cached_files(directory))
            assert all(content in stored for content in files.values())
            for name in ("small", "large"):
                await run_cli(admin, "purge", f"purge/{name}", "--yes")
                assert await list_outcomes(proxy.client, versions[name]) == ["purged"] * 4
        async with open_proxy(owner, directory, "--sweep-interval-s", "1") as proxy:
            await wait_until_erased(directory, [files["small"], files["large"]])
            for name in ("other", "medium"):
                await proxy.client.check_version(versions[name])
            assert await proxy.read_counter("fetched_bytes") == 0
            await run_cli(admin, "purge", "purge/medium", "--yes")
            await wait_until_erased(directory, [files["medium"]])
            # Without its token the proxy learns of no purge, so it keeps nothing.
            await run_cli(admin, "token", "revoke", owner.token)
            await wait_until_erased(directory, [files["other"]])
            await proxy.route_client(admin).check_version(versions["other"])


async def test_a_read_whose_body_follows_a_purge_is_refused(tmp_path):
    async with open_dev() as cluster:
        admin = cluster.nodes[0].client
        version = await admin.save_file("delayed/key", b"secret")
        body = json.dumps({"entries": [{"path": version["path"], "id": version["id"]}]}).encode()
        async with open_proxy(admin, tmp_path / "proxy") as proxy:

            async def read_after(step):
                async def send_body():
                    yield body[:1]
                    await step
                    yield body[1:]

                headers = {"Authorization": f"Bearer {admin.token}"}
                url = f"{proxy.client.url}/v1/read"
                async with admin.session.post(url, data=send_body(), headers=headers) as reply:
                    return await reply.read()

            assert b"secret" in await read_after(asyncio.sleep(0))
            reply = await read_after(run_cli(admin, "purge", "delayed/key", "--yes"))
            assert b"purged" in reply and b"secret" not in reply


async def test_killed_and_paused_nodes_cost_only_time(fresh_cluster, tmp_path):
    site = fresh_cluster.sites[0]
    trees = [(await save_files(site[0].client, f"nodes{index}"))[0] for index in range(4)]
    await fresh_cluster.wait_until_converged()
    async with open_proxy(site[0].client, tmp_path / "proxy") as proxy:

        async def check_tree(index):
            await proxy.client.save_file(f"writes/{index}", b"content")
            await check_clone(proxy.client, f"nodes{index}", tmp_path / str(index), trees[index])

        for index, node in enumerate(site):
            fresh_cluster.kill_nodes([node])
            await check_tree(index)
            fresh_cluster.restart_nodes([node])
            await fresh_cluster.wait_until_ready()
        fresh_cluster.pause_nodes(site[:1])
        await check_tree(3)
        fresh_cluster.kill_nodes(site)
        reply = await proxy.client.send_once("GET", "/v1/files/nodes0/small")
        reply.check_error(503, "unavailable", "insufficient_sites")


async def test_a_write_is_sent_once_and_never_in_part(cluster, tmp_path):
    admin = cluster.nodes[0].client
    async with open_link(admin) as link:
        upstream = replace(link.client, url=f"{link.client.url},{admin.url}")
        async with open_proxy(upstream, tmp_path, **FIXED_URL) as proxy:
            link.cut_marker = b"PUT /v1/files/once/lost"
            # On a busy machine the proxy can suspect the link, and prefers the other URL until a
            # read has probed it.
            for index in range(100):
                path = f"once/lost{index}"
                reply = await proxy.client.send_once("PUT", f"/v1/files/{path}", b"content")
                if link.marked_request_count > 0:
                    break
                await proxy.client.get_heads(path)
                await asyncio.sleep(0.1)
            reply.check_error(504, "outcome_unknown")
            assert (link.marked_request_count, len(await admin.get_log(path))) == (1, 1)
            async with start_request(proxy.client, "PUT", "/v1/files/once/cut", 2 * MIB) as request:
                await request.send_bytes(bytes(MIB))
                request.writer.write_eof()
                assert (await request.read_reply()).status >= 400
            assert await admin.get_heads("once/cut") == []


async def test_a_clone_outlives_a_killed_proxy(cluster, tmp_path):
    admin, directory = cluster.nodes[0].client, tmp_path / "proxy"
    files, _ = await save_files(admin, "killed")
    async with (
        open_link(admin, bytes_per_s=MIB) as link,
        open_proxy(link.client, directory, **FIXED_URL) as proxy,
    ):
        clone = check_clone(
            proxy.client, "killed", tmp_path / "clone", files, DELTASTORE_RETRY_TIMEOUT_S="60"
        )
        task = asyncio.create_task(clone)

        async def find_problem():
            return None if link.byte_count > MIB else "the large file has not begun"

        await wait_until(find_problem)
        await proxy.kill_process()
    async with open_proxy(admin, directory, port=urlsplit(proxy.client.url).port) as proxy:
        await task
        assert await proxy.read_counter("fetched_bytes") >= SIZES["large"]


async def test_a_damaged_cache_costs_only_downloads(cluster, tmp_path):
    admin, directory = cluster.nodes[0].client, tmp_path / "proxy"
    files, versions = await save_files(admin, "damage")

    def damage_files(paths):
        for path in paths:
            with path.open("r+b") as file:
                os.pwrite(file.fileno(), b"damage", path.stat().st_size // 2)

    async with open_proxy(admin, directory) as proxy:
        await proxy.client.check_version(versions["large"])
        # The proxy has this file open, and has checked its hash.
        damage_files(directory.rglob(versions["large"]["hash"]))
        await check_clone(proxy.client, "damage", tmp_path / "open", files)
        assert await proxy.read_counter("fetched_bytes") == TOTAL_BYTES + SIZES["large"]
    for index, pattern in enumerate(["*/[0-9]*/*", "**/*"]):
        damage_files(path for path in directory.glob(pattern) if path.is_file())
        async with open_proxy(admin, directory) as proxy:
            await check_clone(proxy.client, "damage", tmp_path / str(index), files)
            assert await proxy.read_counter("fetched_bytes") > SIZES["large"]


async def test_the_budget_and_a_full_disk_cost_only_downloads(cluster, tmp_path):
    admin, directory = cluster.nodes[0].client, tmp_path / "proxy"
    files, _ = await save_files(admin, "full")
    async with open_proxy(admin, directory, "--cache-size", "1MiB") as proxy:
        await check_clone(proxy.client, "full", tmp_path / "budget", files)
        assert SIZES["medium"] < sum(p.stat().st_size for p in list_cached_files(directory)) < MIB
    with mount_file_system(tmp_path / "disk", "-t", "tmpfs", "tmpfs", "-o", "size=2M") as disk:
        for index in range(2):
            async with open_proxy(admin, disk, TMPDIR=str(tmp_path)) as proxy:
                await check_clone(proxy.client, "full", tmp_path / str(index), files)
            run_program("cp", "/dev/zero", disk / "filler", expected_status=1)


async def test_a_warm_prefix_follows_the_heads(cluster, tmp_path):
    admin = cluster.nodes[0].client
    files, _ = await save_files(admin, "warm/main")
    await admin.save_file("warm/mainline", b"cold")
    async with open_proxy(admin, tmp_path / "proxy", "--warm", "warm/main") as proxy:

        async def find_problem():
            actual, expected = (
                await proxy.read_counter("fetched_bytes"),
                sum(map(len, files.values())),
            )
            return None if actual == expected else f"fetched_bytes={actual}, expected {expected}"

        await wait_until(find_problem)
        files["new"] = b"new content"
        await admin.save_file("warm/main/new", files["new"])
        await wait_until(find_problem)
        await check_clone(proxy.client, "warm/main", tmp_path / "clone", files)
        assert await find_problem() is None


async def test_tls_with_a_reload_and_refused_options(cluster, tmp_path):
    admin, certificate, key = cluster.nodes[0].client, tmp_path / "cert.pem", tmp_path / "key.pem"
    files, _ = await save_files(admin, "tls")

    def create_certificate():
        options = "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=proxy"
        options += " -addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE"
        subprocess.run(
            ["openssl", *options.split(), "-out", certificate, "-keyout", key], check=True
        )

    create_certificate()
    options = ("--certificate-file", certificate, "--key-file", key)
    async with open_proxy(admin, tmp_path / "proxy", *options) as proxy:
        address = urlsplit(proxy.client.url)
        create_certificate()
        proxy.process.send_signal(signal.SIGHUP)

        async def find_problem():
            pem = await asyncio.to_thread(
                ssl.get_server_certificate, (address.hostname, address.port)
            )
            return None if pem == certificate.read_text() else "the certificate is the old one"

        await wait_until(find_problem)
        await check_clone(
            proxy.client, "tls", tmp_path / "clone", files, DELTASTORE_CA_FILE=str(certificate)
        )
        for client, name, listen, expected in [
            (admin, "proxy", "127.0.0.1:0", "another proxy"),
            (admin, "other", "0.0.0.0:0", "unencrypted"),
            (replace(admin, token="wrong"), "other", "127.0.0.1:0", "own token"),
        ]:
            arguments = ("--upstream", admin.url, "--dir", tmp_path / name, "--listen", listen)
            refusal = await run_cli(client, "proxy", *arguments, expected_status=1)
            assert expected in refusal["message"]


async def test_unread_replies_of_one_token_take_a_bounded_share_of_the_memory(tmp_path):
    async with open_dev() as cluster, open_proxy(cluster.nodes[0].client, tmp_path) as proxy:
        # The sockets hold less than this.
        contents = {"game/large": bytes(64 * MIB), "game/small": bytes(2 * MIB)}
        for path, content in contents.items():
            version = await cluster.nodes[0].client.save_file(path, content)
            assert (await proxy.client.send_request("GET", f"/v1/files/{path}")).body == content
        async with AsyncExitStack() as stack:
            for _ in range(200):
                request = start_request(proxy.client, "GET", "/v1/files/game/large", 0)
                reader = (await stack.enter_async_context(request)).reader
                if (await reader.readline()).split()[1] == b"503":
                    break
            ((result, _),) = await read_batch(proxy.client, [get_reference(version)])
            assert result["failure"]["error"] == "overloaded"
        assert (await proxy.client.send_request("GET", "/v1/files/game/large")).status == 200
