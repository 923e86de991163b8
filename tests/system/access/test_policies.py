"""Submit rules: what they refuse, what a refusal leaves, and forced saves."""

from pathlib import Path
from random import Random

from cluster import Client, Cluster, Json, build_target
from operations import create_user, open_dev, run_cli, send_json, stage_contents


async def lock_file(client: Client, path: str) -> str:
    return (await send_json(client, "POST", "/v1/locks", paths=[path], workspace="w")).get_json(
        201
    )["grant"]


async def check_refusal(client: Client, rule: str, path: str, content: bytes, **query: str) -> None:
    refusal = (await client.send_save("PUT", path, content, **query)).get_json(403)
    assert f"{rule}=" in refusal["message"] and 'prefix="game' in refusal["message"], refusal


async def count_contents(cluster: Cluster) -> int:
    return await cluster.sum_status_field("logical_bytes")


async def test_refusal_names_the_rule_and_stores_nothing(tmp_path: Path) -> None:
    async with open_dev() as cluster:
        admin, large = cluster.nodes[0].client, Random(1).randbytes(6 << 20)
        source = await admin.save_file("other/large", large)
        await cluster.wait_until_converged()
        patterns = ("--message-pattern", "^[A-Z]+-[0-9]+", "--path-pattern", "^[a-z/.]+$")
        await run_cli(admin, "policy", "set", "game", *patterns, "--size-max", "1MiB")
        await run_cli(admin, "policy", "set", "game/video", "--size-max", "8MB")
        await run_cli(admin, "policy", "set", "game", "--path-pattern", "(", expected_status=1)
        stored_bytes = await count_contents(cluster)

        await check_refusal(admin, "message_pattern", "game/a", b"a", message="fix")
        await check_refusal(admin, "path_pattern", "Game/Final (2)", b"a", message="A-1")
        await check_refusal(admin, "size_max", "game/a", large[: (1 << 20) + 1], message="A-1")
        copy = {"copy_path": source["path"], "copy_version": source["id"]}
        await check_refusal(admin, "size_max", "game/a", b"", message="A-1", **copy)
        [staged] = await stage_contents(admin, [({"path": "game/a b"}, b"a")])
        assert "path_pattern=" in staged["failure"]["message"]
        # The client compresses this content to far less than the limit.
        root = tmp_path / "workspace"
        await run_cli(admin, "clone", "game", root)
        (root / "zeros").write_bytes(bytes(len(large)))
        refusal = await run_cli(admin, "save", "-m", "A-1", cwd=root, expected_status=1)
        assert "size_max=1048576" in str(refusal)
        assert await admin.list_head_ids("game/") == {}
        assert await count_contents(cluster) == stored_bytes

        (root / "zeros").write_bytes(bytes(1 << 20))
        (root / "video").mkdir()
        (root / "video/intro").write_bytes(large)
        refusal = await run_cli(admin, "save", "-m", "fix", cwd=root, expected_status=1)
        assert "message_pattern=" in str(refusal) and await admin.list_head_ids("game/") == {}
        await run_cli(admin, "save", "-m", "A-1 fix", cwd=root)
        assert list(await admin.list_head_ids("game/")) == ["game/video/intro", "game/zeros"]
        await run_cli(admin, "policy", "set", "game", "--unset", "message-pattern")
        await admin.save_file("game/b", b"b")
        policies = (await run_cli(admin, "policy", "show", "game/video"))["policies"]
        assert [policy["rules"]["size_max"] for policy in policies] == [1 << 20, 8_000_000]


async def test_retry_of_a_stored_change_passes_at_every_site_and_nothing_else_does() -> None:
    async with open_dev() as cluster:
        admin, path = cluster.nodes[0].client, "game/Bad name"
        version = await admin.save_file(path, b"content", key="first")
        rules = ("--message-pattern", "^A", "--path-pattern", "^[a-z/]+$", "--size-max", "1")
        await run_cli(admin, "policy", "set", "game", *rules, "--require-lock")
        for node in cluster.nodes:
            repeated = await node.client.save_file(path, b"content", key="first")
            assert repeated["id"] == version["id"]
            assert (await node.client.send_save("PUT", path, b"content", "second")).status == 403
            assert (await node.client.send_save("PUT", path, b"another", "first")).status == 403
        assert len(await admin.get_log(path)) == 1
        await lock_file(admin, path)
        deletion = await admin.send_save("DELETE", path, parent=version["id"], message="A")
        assert deletion.status == 201


async def test_required_lock_applies_to_existing_files_that_match(tmp_path: Path) -> None:
    async with open_dev() as cluster:
        admin, path = cluster.nodes[0].client, "game/hero.PSD"
        await run_cli(admin, "policy", "set", "game", "--require-lock", r"\.psd$")
        first, text = await admin.save_file(path, b"1"), await admin.save_file("game/a.txt", b"1")
        await admin.save_file("game/a.txt", b"2", [text])
        await check_refusal(admin, "require_lock", path, b"2", parent=first["id"], force="true")
        await check_refusal(admin, "require_lock", path, b"2")
        assert (await admin.send_save("DELETE", path, parent=first["id"])).status == 403
        # The first attempt releases the lock.
        grant = await lock_file(admin, path)
        saves = [await admin.save_file(path, b"2", [first], "key", release=grant) for _ in range(2)]
        assert saves[0]["id"] == saves[1]["id"]

        await run_cli(admin, "clone", "game", tmp_path)
        (tmp_path / "hero.PSD").write_bytes(b"3")
        refusal = await run_cli(admin, "save", "-m", "Edit", cwd=tmp_path, expected_status=1)
        assert "deltastore lock" in str(refusal)
        await run_cli(admin, "lock", "hero.PSD", cwd=tmp_path)
        await run_cli(admin, "save", "-m", "Edit", cwd=tmp_path)
        assert (await admin.read_file(path)).body == b"3"


async def test_only_the_force_group_passes_a_lock_and_its_save_is_shown_as_forced() -> None:
    async with open_dev() as cluster:
        admin = cluster.nodes[0].client
        kim, lee = [await create_user(admin, user, write=["game"]) for user in ("kim", "lee")]
        paths = ("game/main/a", "game/main/b", "game/sandbox/c")
        versions = [await admin.save_file(path, b"1") for path in paths]
        await run_cli(admin, "group", "add", "leads", "lee")
        await run_cli(admin, "policy", "set", "game/main", "--force-group", "leads")
        await lock_file(admin, paths[0])
        await lock_file(admin, paths[2])

        async def force_deletions(client: Client, versions: list[Json], status: int) -> Json:
            entries = [{"path": v["path"], "parents": [v["id"]]} for v in versions]
            entries = [entry | {"source": "deletion"} for entry in entries]
            target = build_target("changes", force="true")
            return (await send_json(client, "POST", target, entries=entries)).get_json(status)

        assert 'force_group="leads"' in (await force_deletions(kim, versions, 423))["message"]
        assert (await force_deletions(kim, versions[1:], 201))["versions"][0]["forced"]
        await run_cli(admin, "policy", "set", "game/main", "--require-lock")
        await force_deletions(lee, versions[:1], 201)
        log = (await run_cli(admin, "log", paths[0]))["versions"]
        assert [version.get("forced", False) for version in log] == [True, False]
        changes = (await run_cli(admin, "changes", paths[0]))["changes"]
        assert [change["forced"] for change in changes] == [True, False]


async def test_branch_brings_no_unchecked_files_under_a_policy() -> None:
    async with open_dev() as cluster:
        admin = cluster.nodes[0].client
        kim = await create_user(admin, "kim", write=["game"])
        await kim.save_file("game/scratch/large", b"12")
        for prefix in ("game/main", "game/release"):
            await run_cli(admin, "policy", "set", prefix, "--size-max", "1")
        branch = ("branch", "create", "game/scratch")
        refusal = await run_cli(kim, *branch, "game/main/tools", expected_status=1)
        assert "size_max" in refusal["message"] and await admin.list_head_ids("game/main/") == {}
        await run_cli(kim, *branch, "game/release")
        await run_cli(admin, *branch, "game/main/tools")
