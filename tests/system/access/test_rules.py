"""Groups and access rules: their commands, their confirmation, and workspaces under a denial."""

import asyncio
import itertools
import json
import time
from pathlib import Path

import pytest

from access.helpers import connect_client, create_rule, edit_access
from access.test_revocations import wipe_cluster
from cluster import Client, Cluster, build_target, gather_results, wait_until
from operations import create_user, open_dev, run_cli, send_json

SECRET = "game/main/props/secret/plan.txt"


async def get_read_statuses(cluster: Cluster, user: Client, path: str) -> set[int]:
    clients = [connect_client(user, node) for node in cluster.nodes]
    return {(await client.read_file(path)).status for client in clients}


async def test_changes_of_groups_and_rules_apply_to_existing_tokens_at_every_node() -> None:
    async with open_dev("--wan-rtt-ms", "40", sites=3) as cluster:
        admin = cluster.nodes[0].client
        await admin.save_file(SECRET, b"plan")
        await admin.save_file("game/main/props/crate", b"crate")
        await cluster.wait_until_converged()
        token = (await run_cli(admin, "token", "create", "--user", "kim", "--use-rules"))["token"]
        kim = Client(admin.session, admin.url, token)
        assert await get_read_statuses(cluster, kim, SECRET) == {403}
        refusal = await run_cli(admin, "access", "deny", "vendors", "game", expected_status=2)
        assert "group:vendors" in refusal["message"]
        await run_cli(admin, "access", "deny", "kim", "game/*", expected_status=1)

        await run_cli(admin, "group", "add", "vendors", "kim", "lee")
        denial = await run_cli(admin, "access", "deny", "vendors", "game/main/props/secret")
        arguments = ("access", "grant", "vendors", "--write", "game/main/props")
        grant = await run_cli(cluster.nodes[1].client, *arguments)
        assert await get_read_statuses(cluster, kim, SECRET) == {200}
        await run_cli(cluster.nodes[2].client, *arguments, "--before", denial["id"])
        assert await get_read_statuses(cluster, kim, SECRET) == {403}
        assert await get_read_statuses(cluster, kim, "game/main/props/crate") == {200}
        assert (await run_cli(admin, "access", "list"))["rules"] == [grant, denial]
        for path, rule in ((SECRET, denial), ("game/main/props/crate", grant), ("other", None)):
            check = await run_cli(kim, "access", "check", "kim", path)
            assert (check["write"]["allowed"], check["write"]["rule"]) == (rule is grant, rule)

        for target in ("/v1/status", "/v1/cluster", "/v1/lag", "/metrics"):
            assert (await kim.send_request("GET", target)).status == 403
        await run_cli(admin, "access", "grant", "kim", "--status")
        assert (await kim.send_request("GET", "/metrics")).status == 200

        ticket = (await kim.send_request("GET", "/v1/tickets/game/main/props/crate")).get_json()
        download = build_target("files", "game/main/props/crate", **ticket)
        browser = Client(admin.session, admin.url, None)
        assert (await browser.send_request("GET", download)).body == b"crate"
        await run_cli(admin, "group", "remove", "vendors", "kin", expected_status=1)
        await run_cli(admin, "group", "remove", "vendors", "kim")
        assert (await browser.send_request("GET", download)).status == 403
        assert await get_read_statuses(cluster, kim, "game/main/props/crate") == {403}
        assert (await run_cli(admin, "group", "list"))["groups"] == {"vendors": ["lee"]}


async def test_concurrent_edits_at_three_sites_all_apply_in_one_order() -> None:
    async with open_dev("--wan-rtt-ms", "60", sites=3) as cluster:

        async def edit_at_site(index: int, admin: Client) -> None:
            for step in range(4):
                name = f"user{index}.{step}"
                members = {"add_members": {"group": "team", "users": [name]}}
                await edit_access(admin, members, create_rule("deny", name, "game"))
            rules = [{"size_max": 7}, {"path_pattern": "a"}, {"force_group": "team"}][index]
            await edit_access(admin, {"set_policy": {"prefix": "game", "rules": rules}})

        admins = [node.client for node in cluster.nodes]
        await gather_results(edit_at_site(*pair) for pair in enumerate(admins))
        listings = [(await run_cli(admin, "access", "list"))["rules"] for admin in admins]
        assert listings[0] == listings[1] == listings[2]
        users = [rule["rule"]["subject"]["user"] for rule in listings[0]]
        expected = [f"user{index}.{step}" for index in range(3) for step in range(4)]
        assert sorted(users, key=lambda user: user[:5]) == expected
        assert (await run_cli(admins[1], "group", "list"))["groups"] == {"team": expected}
        assert len((await run_cli(admins[2], "policy", "show"))["policies"][0]["rules"]) == 3


async def test_late_repetition_of_an_edit_does_not_undo_a_later_one() -> None:
    async with open_dev() as cluster:
        admin, members = cluster.nodes[0].client, {"group": "leads", "users": ["kim"]}
        body = json.dumps({"edits": [{"add_members": members}]}).encode()
        headers = {"Idempotency-Key": "first"}
        (await admin.send_request("POST", "/v1/access", body, headers)).get_json()
        await edit_access(admin, {"remove_members": members})
        (await cluster.nodes[1].client.send_request("POST", "/v1/access", body, headers)).get_json()
        assert (await run_cli(admin, "group", "list"))["groups"] == {"leads": []}


async def test_absent_site_is_named_and_blocks_only_a_branch_with_denied_files() -> None:
    async with open_dev(sites=3) as cluster:
        admin, absent = cluster.nodes[0].client, cluster.nodes[2]
        kim = await create_user(admin, "kim", read=[""])
        await admin.save_file(SECRET, b"plan")
        await admin.save_file("game/tools/a", b"a")
        cluster.kill_nodes([absent])
        arguments = ("access", "deny", "kim", "game/main/props/secret")
        reply = await run_cli(admin, *arguments, expected_status=4)
        assert reply["unconfirmed_nodes"] == {absent.site: [absent.name]}
        await run_cli(admin, "branch", "create", "game/tools", "game/tools2")
        branch = ("branch", "create", "game/main", "game/next")
        refusal = await run_cli(admin, *branch, expected_status=1, DELTASTORE_RETRY_TIMEOUT_S="0")
        assert f"site={absent.site} has not confirmed" in refusal["message"]
        assert await admin.list_head_ids("game/next/") == {}
        mappings = (await run_cli(admin, "access", "list"))["branches"]
        assert mappings == [{"source": "game/tools", "destination": "game/tools2"}]

        cluster.restart_nodes([absent])
        await cluster.wait_until_ready()
        await run_cli(admin, *arguments)
        await run_cli(admin, *branch)
        copy = SECRET.replace("main", "next")
        assert await get_read_statuses(cluster, kim, copy) == {403}
        check = await run_cli(admin, "access", "check", "kim", copy)
        assert (check["read"]["allowed"], check["read"]["source_path"]) == (False, SECRET)
        assert len((await run_cli(admin, "access", "list"))["rules"]) == 1


@pytest.mark.parametrize("is_paused", [False, True], ids=["killed", "paused"])
async def test_node_that_missed_a_branch_serves_none_of_its_denied_files(is_paused: bool) -> None:
    async with open_dev(nodes=3) as cluster:
        admin, absent = cluster.nodes[0].client, cluster.nodes[-1]
        kim = connect_client(await create_user(admin, "kim", read=[""]), absent)
        await admin.save_file(SECRET, b"plan")
        await edit_access(admin, create_rule("deny", "kim", "game/main/props/secret"))
        (cluster.pause_nodes if is_paused else cluster.kill_nodes)([absent])
        await run_cli(admin, "branch", "create", "game/main", "game/next")
        (cluster.resume_nodes if is_paused else cluster.restart_nodes)([absent])
        assert (await kim.read_file(SECRET.replace("main", "next"))).status == 403


@pytest.mark.parametrize("rival", ["branch", "save", "same_branch"])
async def test_denial_maps_only_into_a_branch_that_has_won_its_race(rival: str) -> None:
    async with open_dev("--wan-rtt-ms", "40", sites=3) as cluster:
        admin, other = cluster.nodes[0].client, cluster.nodes[1].client
        kim = await create_user(admin, "kim", read=[""])
        await admin.save_file(SECRET, b"plan")
        await admin.save_file(SECRET.replace("main", "open"), b"public")
        await edit_access(admin, create_rule("deny", "kim", "game/main/props/secret"))
        await cluster.wait_until_converged()
        for index in range(4):
            destination = f"game/next{index}"
            path = SECRET.replace("game/main", destination)
            source = "game/open" if rival == "branch" else "game/main"
            reply, _ = await asyncio.gather(
                send_json(
                    admin, "POST", "/v1/branches", source="game/main", destination=destination
                ),
                other.save_file(path, b"public")
                if rival == "save"
                else send_json(
                    other, "POST", "/v1/branches", source=source, destination=destination
                ),
            )
            assert reply.status in (201, 400)
            await cluster.wait_until_converged()
            expected_status = 403 if reply.status == 201 else 200
            assert await get_read_statuses(cluster, kim, path) == {expected_status}


async def test_branch_that_its_failed_node_never_created_maps_no_denial() -> None:
    async with open_dev(nodes=3) as cluster:
        creator, admin, absent = cluster.nodes[0], cluster.nodes[1].client, cluster.nodes[-1]
        kim = await create_user(admin, "kim", read=[""])
        await admin.save_file(SECRET, b"plan")
        await edit_access(admin, create_rule("deny", "kim", "game/main/props/secret"))
        # A silent node makes the creator wait between the mapping and the branch.
        cluster.kill_nodes([absent])

        async def abandon_branch(destination: str) -> bool:
            """Return whether the creator was killed in time."""
            body = {"source": "game/main", "destination": destination}
            request = asyncio.ensure_future(
                send_json(creator.client, "POST", "/v1/branches", **body)
            )

            async def find_problem() -> str | None:
                mappings = (await admin.send_request("GET", "/v1/access")).get_json()["branches"]
                return None if body in mappings or request.done() else "there is no mapping"

            await wait_until(find_problem)
            cluster.kill_nodes([creator])
            await asyncio.gather(request, return_exceptions=True)
            cluster.restart_nodes([creator])
            await cluster.wait_until_ready([creator])
            await admin.save_file(SECRET.replace("game/main", destination), b"public")
            await run_cli(admin, "changes", "game")
            branches = await admin.send_request("GET", build_target("branches", prefix=destination))
            return not branches.get_json()["branches"]

        for index in itertools.count():
            if await abandon_branch(f"game/next{index}"):
                break

        async def find_denial() -> str | None:
            reply = await kim.read_file(SECRET.replace("main", f"next{index}"))
            return None if reply.status == 200 else "the denial applies to a file that is no copy"

        await wait_until(find_denial)


async def test_branch_with_saves_keeps_its_mapping_while_attempts_are_examined() -> None:
    async with open_dev("--set", "limits.revocation_interval_ms=20") as cluster:
        admin = cluster.nodes[0].client
        kim = await create_user(admin, "kim", read=[""])
        await admin.save_file(SECRET, b"plan")
        await edit_access(admin, create_rule("deny", "kim", "game/main/props/secret"))
        destinations = [f"game/next{index}" for index in range(20)]
        for destination in destinations:
            await run_cli(admin, "branch", "create", "game/main", destination)
            await admin.save_file(f"{destination}/a", b"own")
        for destination in destinations:
            path = SECRET.replace("game/main", destination)
            assert await get_read_statuses(cluster, kim, path) == {403}


async def test_waiting_request_returns_nothing_of_a_branch_that_is_created_meanwhile() -> None:
    async with open_dev() as cluster:
        admin = cluster.nodes[0].client
        kim = await create_user(admin, "kim", read=[""])
        await admin.save_file(SECRET, b"plan")
        await edit_access(admin, create_rule("deny", "kim", "game/main/props/secret"))
        query = {"after": 1, "oldest_first": "true", "wait_ms": 8000}
        target = build_target("changes", prefix="game/next/props/secret/", **query)
        creation = asyncio.create_task(run_cli(admin, "branch", "create", "game/main", "game/next"))
        while True:
            deadline_s = time.monotonic() + query["wait_ms"] / 1000
            reply = await kim.send_request("GET", target)
            if reply.status != 200 or creation.done() or time.monotonic() < deadline_s:
                break
            # The command takes longer than a request can wait.
            assert reply.get_json(200)["changes"] == []
        await creation
        reply.check_error(403, "forbidden")


async def test_rules_survive_a_restart_and_a_restore(tmp_path: Path) -> None:
    async with open_dev() as cluster:
        admin, copy = cluster.nodes[0].client, SECRET.replace("main", "next")
        kim = await create_user(admin, "kim", read=[""])
        await admin.save_file(SECRET, b"plan")
        await run_cli(admin, "branch", "create", "game/main", "game/next")
        await run_cli(admin, "group", "add", "vendors", "kim")
        await run_cli(admin, "access", "deny", "vendors", "game/main/props")
        await run_cli(admin, "policy", "set", "game", "--size-max", "1KiB")
        expected = await run_cli(admin, "access", "list")
        cluster.kill_nodes(cluster.nodes)
        cluster.restart_nodes(cluster.nodes)
        assert await get_read_statuses(cluster, kim, copy) == {403}

        await run_cli(admin, "backup", "create", tmp_path / "backup")
        await wipe_cluster(cluster)
        await run_cli(admin, "backup", "restore", tmp_path / "backup")
        kim = await create_user(admin, "kim", read=[""])
        assert await get_read_statuses(cluster, kim, copy) == {403}
        assert await run_cli(admin, "access", "list") == expected
        assert (await admin.send_save("PUT", "game/large", bytes(1025))).status == 403
        await run_cli(admin, "access", "remove", expected["rules"][0]["id"])
        assert await get_read_statuses(cluster, kim, copy) == {200}


async def test_mapping_onto_existing_files_is_refused() -> None:
    async with open_dev() as cluster:
        admin = cluster.nodes[0].client
        await admin.save_file(SECRET, b"plan")
        mapping = {"source": "game/other", "destination": "game/main"}
        reply = await send_json(admin, "POST", "/v1/access/branches", **mapping)
        reply.check_error(400, "invalid_request")
        assert (await run_cli(admin, "access", "list"))["branches"] == []


async def test_feed_cursor_expires_when_a_denial_ends() -> None:
    async with open_dev() as cluster:
        admin = cluster.nodes[0].client
        kim = await create_user(admin, "kim", read=[""])
        await admin.save_file(SECRET, b"plan")
        denial = await run_cli(admin, "access", "deny", "kim", "game/main/props/secret")
        cursor = (await kim.get_pages("list", prefix="game/"))[0]["feed_cursor"]
        page = await kim.send_request("GET", build_target("feed", prefix="game/", cursor=cursor))
        await run_cli(admin, "access", "remove", denial["id"])
        target = build_target("feed", prefix="game/", cursor=page.get_json()["cursor"])
        (await kim.send_request("GET", target)).check_error(410, "cursor_expired")


def read_files(root: Path) -> dict[str, str]:
    paths = (path for path in root.rglob("*.txt") if ".deltastore" not in path.parts)
    return {path.relative_to(root).as_posix(): path.read_text() for path in paths}


async def test_workspace_follows_a_denial_that_begins_and_ends(tmp_path: Path) -> None:
    async with open_dev() as cluster:
        admin = cluster.nodes[0].client
        kim = await create_user(admin, "kim", write=["game"])
        ann, early, late = (tmp_path / name for name in ("ann", "early", "late"))
        files = {name: "1" for name in ("a.txt", "secret/b.txt", "secret/shared/c.txt")}
        for name, text in files.items():
            await admin.save_file(f"game/{name}", text.encode())
        await run_cli(admin, "clone", "game", ann)
        await run_cli(kim, "clone", "game", early)
        denial = await run_cli(admin, "access", "deny", "kim", "game/secret")
        await run_cli(admin, "access", "grant", "kim", "--read", "game/secret/shared")
        for name in ("secret/b.txt", "secret/shared/c.txt", "secret/d.txt"):
            (ann / name).write_text("2")
        await run_cli(admin, "save", "-m", "Edit", cwd=ann)

        await run_cli(kim, "clone", "game", late)
        assert read_files(late) == {"a.txt": "1", "secret/shared/c.txt": "2"}
        await run_cli(kim, "clone", "game", tmp_path / "pinned", "--change", "4", expected_status=3)
        assert read_files(tmp_path / "pinned") == read_files(late)
        # A file that has become unreadable stays, and is no deletion.
        report = await run_cli(kim, "sync", cwd=early, expected_status=3)
        assert report["differences"] == [{"path": "secret/b.txt", "kind": "unreadable"}]
        assert read_files(early) == files | {"secret/shared/c.txt": "2"}
        (early / "a.txt").write_text("3")
        await run_cli(kim, "status", "--remote", cwd=early)
        await run_cli(kim, "save", "-m", "Edit", cwd=early)
        (early / "secret/b.txt").write_text("4")
        refusal = await run_cli(kim, "save", "-m", "Edit", cwd=early, expected_status=1)
        assert [failure["path"] for failure in refusal["failures"]] == ["secret/b.txt"]
        (early / "secret/b.txt").unlink()
        assert not (await run_cli(kim, "sync", cwd=early)).get("differences")
        await run_cli(kim, "save", "-m", "Nothing", cwd=early)

        await run_cli(admin, "access", "remove", denial["id"])
        for root in (ann, early, late):
            await run_cli(admin if root == ann else kim, "sync", cwd=root)
        assert read_files(early) == read_files(late) == read_files(ann)
        assert read_files(ann)["a.txt"] == "3" and len(read_files(ann)) == 4
