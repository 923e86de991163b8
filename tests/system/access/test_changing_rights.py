"""Listings under denials that branches repeat, and rights that change between two requests."""

import asyncio
from contextlib import asynccontextmanager, suppress
from dataclasses import replace
from pathlib import Path
from urllib.parse import urlsplit

import pytest

from access.helpers import create_rule, edit_access
from access.test_rules import read_files
from cluster import build_target
from farms.proxies import open_proxy, wait_until_numbered
from operations import create_user, open_dev, run_cli


async def test_listings_skip_the_denied_files_of_branches_in_any_order(tmp_path: Path) -> None:
    async with open_dev() as cluster:
        admin, source = cluster.nodes[0].client, tmp_path / "source"
        kim = await create_user(admin, "kim", read=["game"])
        # A scan steps over a short run of denied files, and seeks past a long one.
        names = ["a.txt", "secret.txt", "secret/shared/a.txt", "z.txt"]
        await run_cli(admin, "clone", "game/main", source)
        for name in [
            *names,
            *(f"secret/{kind}{index}.txt" for kind in "az" for index in range(40)),
        ]:
            (source / name).parent.mkdir(parents=True, exist_ok=True)
            (source / name).write_text("1")
        await run_cli(admin, "save", "-m", "Add", cwd=source)
        await admin.save_file("game/imported/secret/a0.txt", b"1")
        await admin.save_file("game/imported/a.txt", b"1")
        await run_cli(admin, "branch", "create", "game/imported", "game/hotfix")
        await run_cli(admin, "branch", "create", "game/main", "game/next")
        await run_cli(admin, "access", "add-branch", "game/main", "game/imported")
        await edit_access(admin, create_rule("deny", "kim", "game/main/secret"))
        await run_cli(admin, "access", "grant", "kim", "--read", "game/main/secret/shared")

        expected = ["hotfix/a.txt", "imported/a.txt"]
        expected += [f"{branch}/{name}" for branch in ("main", "next") for name in names]
        pages = await kim.get_pages("list", prefix="game/", limit=3)
        listed = [file["path"] for page in pages for file in page["files"]]
        assert listed == [f"game/{path}" for path in expected]
        await run_cli(kim, "clone", "game", tmp_path / "clone")
        assert sorted(read_files(tmp_path / "clone")) == expected
        changes = (await kim.send_request("GET", "/v1/changes?prefix=game/")).get_json()["changes"]
        assert [change["number"] for change in changes] == [5, 4, 3, 1]
        pages = await kim.get_pages("changes/1", prefix="game/", limit=1)
        listed = [version["path"] for page in pages for version in page["versions"]]
        assert listed == [f"game/main/{name}" for name in names] and pages[0]["is_partial"]


@pytest.mark.parametrize("route", ["list", "tree", "diff"])
async def test_cursor_expires_only_when_the_rights_under_its_prefix_change(route: str) -> None:
    async with open_dev() as cluster:
        admin = cluster.nodes[0].client
        kim = await create_user(admin, "kim", read=[""])
        for name in "abc":
            await admin.save_file(f"game/main/{name}", b"1")
        await wait_until_numbered(admin, "game/")
        numbers = {"list": {}, "tree": {"number": 3}, "diff": {"from": 0, "to": 3}}[route]
        query = {"prefix": "game/main/", "limit": 1, **numbers}
        page = (await kim.send_request("GET", build_target(route, **query))).get_json()
        target = build_target(route, **query, cursor=page["next_cursor"])
        await edit_access(admin, create_rule("deny", "kim", "game/other"))
        assert (await kim.send_request("GET", target)).status == 200
        await edit_access(admin, create_rule("deny", "kim", "game/main/b"))
        (await kim.send_request("GET", target)).check_error(410, "cursor_expired")


async def test_feed_cursor_expires_when_a_first_denial_begins() -> None:
    async with open_dev() as cluster:
        admin = cluster.nodes[0].client
        kim = await create_user(admin, "kim", read=[""])
        await admin.save_file("game/a", b"1")
        cursor = (await kim.get_pages("list", prefix="game/"))[0]["feed_cursor"]
        await edit_access(admin, create_rule("deny", "kim", "game/secret"))
        target = build_target("feed", prefix="game/", cursor=cursor)
        (await kim.send_request("GET", target)).check_error(410, "cursor_expired")


@asynccontextmanager
async def intercept_first_page(client, action):
    """Yield a client whose first request for a tree page waits for action."""
    upstream, actions, lock = urlsplit(client.url), [action], asyncio.Lock()

    async def copy_bytes(reader, writer):
        with suppress(ConnectionError):
            while data := await reader.read(1 << 16):
                if b"GET /v1/tree/pages" in data:
                    async with lock:
                        while actions:
                            await actions.pop()()
                writer.write(data)
        writer.close()

    async def forward_connection(reader, writer):
        other_reader, other_writer = await asyncio.open_connection(upstream.hostname, upstream.port)
        await asyncio.gather(copy_bytes(reader, other_writer), copy_bytes(other_reader, writer))

    async with await asyncio.start_server(forward_connection, "127.0.0.1", 0) as server:
        yield replace(client, url=f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}")
    assert not actions


@pytest.mark.parametrize("has_proxy", [False, True], ids=["node", "proxy"])
async def test_sync_fails_if_a_denial_begins_before_its_first_page(
    tmp_path: Path, has_proxy: bool
) -> None:
    async with open_dev() as cluster, open_proxy(cluster.nodes[0].client, tmp_path / "p") as proxy:
        admin, root, denials = cluster.nodes[0].client, tmp_path / "root", []
        kim = await create_user(admin, "kim", read=["game"])
        for name in ("a.txt", "dlc/b.txt"):
            await admin.save_file(f"game/{name}", b"1")
        await wait_until_numbered(admin, "game/")
        root.mkdir()
        await run_cli(kim, "init", "game", cwd=root)

        async def add_denial() -> None:
            denials.append(await run_cli(admin, "access", "deny", "kim", "game/dlc"))

        upstream = proxy.route_client(kim) if has_proxy else kim
        async with intercept_first_page(upstream, add_denial) as client:
            refusal = await run_cli(
                client, "sync", cwd=root, expected_status=1, DELTASTORE_DISCOVER_NODES="false"
            )
        assert "access rules have changed" in str(refusal)
        await run_cli(admin, "access", "remove", denials[0]["id"])
        await run_cli(kim, "sync", cwd=root)
        assert read_files(root) == {"a.txt": "1", "dlc/b.txt": "1"}
