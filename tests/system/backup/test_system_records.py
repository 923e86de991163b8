"""Purges, access rules and tags outlast a damaged record of a backup, and stay in their cluster."""

import pytest
from aiohttp import web

from backup.test_backup import restore_in_place
from backup.test_backup_damage import flip_bit
from operations import create_user, open_dev, run_cli, send_json
from purge.test_purge import open_intercepting_proxy

SECRET_PATH = "game/secret/plan"


async def empty_cluster(cluster):
    cluster.kill_nodes(cluster.nodes)
    cluster.wipe_nodes(cluster.nodes)
    cluster.restart_nodes(cluster.nodes)
    await cluster.wait_until_ready()


async def get_status(client, path):
    return (await client.send_request("GET", f"/v1/files/{path}")).status


@pytest.mark.parametrize("has_copy", [True, False])
@pytest.mark.parametrize("marker", [b"early-group", b"purge-reason"])
async def test_damaged_record_discloses_no_denied_or_purged_file(tmp_path, marker, has_copy):
    backup = tmp_path / "backup"
    async with open_dev() as cluster:
        admin = cluster.nodes[0].client
        for path in (SECRET_PATH, "game/leak", "game/public"):
            await admin.save_file(path, path.encode())
        await run_cli(admin, "group", "add", "early-group", "bob")
        await run_cli(admin, "access", "deny", "user:ada", "game/secret")
        await run_cli(admin, "branch", "create", "game/secret", "game/branch")
        await run_cli(admin, "backup", "create", backup)
        elsewhere = {"DELTASTORE_CONFIG_DIR": str(tmp_path / "other-machine")}
        await run_cli(admin, "purge", "game/leak", "-m", "purge-reason", "--yes", **elsewhere)
        await send_json(admin, "PUT", "/v1/tags/game/later", prefix="game/")
        await run_cli(admin, "backup", "create", backup)
        (log,) = backup.glob("catalog-*.log")
        flip_bit(log, log.read_bytes().index(marker))
        if not has_copy:
            flip_bit(backup / "system-records.v1", 40)
        await empty_cluster(cluster)
        arguments = ("backup", "restore", backup, "--allow-damage")
        if not has_copy:
            refusal = await run_cli(admin, *arguments, "--keep-tokens", expected_status=1)
            assert "--keep-tokens" in refusal["message"]
        await run_cli(admin, *arguments, expected_status=1)
        ada = await create_user(admin, read=["game/"])
        statuses = [await get_status(ada, p) for p in (SECRET_PATH, "game/leak", "game/public")]
        assert statuses == ([403, 410, 200] if has_copy else [403] * 3)
        assert len((await run_cli(admin, "tag", "list"))["tags"]) == 1
        rules = await run_cli(admin, "access", "list")
        assert {branch["destination"].rstrip("/") for branch in rules["branches"]} == {
            "game/branch"
        }


async def test_damaged_restore_denies_everyone_although_its_command_ends_at_its_last_step(tmp_path):
    async with open_dev() as cluster:
        admin = cluster.nodes[0].client
        await admin.save_file(SECRET_PATH, b"plan")
        await run_cli(admin, "access", "grant", "user:ada", "--read", "game")
        await run_cli(admin, "access", "deny", "user:ada", "game/secret")
        for index in range(7):
            await run_cli(admin, "branch", "create", "game/secret", f"game/branch{index}")
        await run_cli(admin, "backup", "create", tmp_path)
        (log,) = tmp_path.glob("catalog-*.log")
        flip_bit(log, log.read_bytes().index(b'"effect":"deny"'))
        flip_bit(tmp_path / "system-records.v1", 40)
        await empty_cluster(cluster)

        async def refuse_edit(request):
            error = {"error": "invalid_request", "message": "the command has ended"}
            return web.json_response(error, status=400) if request.path == "/v1/access" else None

        async with open_intercepting_proxy(admin, refuse_edit) as client:
            arguments = ("backup", "restore", tmp_path, "--allow-damage")
            await run_cli(client, *arguments, expected_status=1, DELTASTORE_DISCOVER_NODES="false")
        assert await get_status(await create_user(admin, read=["game/"]), SECRET_PATH) == 403
        rules = await run_cli(admin, "access", "list")
        assert len(rules["branches"]) == 7
        await run_cli(admin, "access", "remove", rules["rules"][-1]["id"])
        assert await get_status(await create_user(admin, read=["game/"]), SECRET_PATH) == 200


async def test_purge_after_a_restore_applies_to_the_same_backup(tmp_path):
    async with open_dev() as cluster:
        admin = cluster.nodes[0].client
        version = await admin.save_file("game/leak", b"secret")
        await run_cli(admin, "backup", "create", tmp_path)
        await restore_in_place(cluster, tmp_path)
        await run_cli(admin, "purge", "game/leak", "--version", version["id"], "--yes")
        await restore_in_place(cluster, tmp_path)
        assert await get_status(admin, "game/leak") == 410


async def test_purge_in_another_cluster_does_not_apply(tmp_path):
    async with open_dev() as production, open_dev() as rehearsal:
        clients = [cluster.nodes[0].client for cluster in (production, rehearsal)]
        headers = {"Idempotency-Key": "equal"}
        replies = [await c.send_request("PUT", "/v1/files/game/a", b"1", headers) for c in clients]
        assert len({reply.get_json(201)["id"] for reply in replies}) == 1
        await run_cli(clients[0], "backup", "create", tmp_path)
        await run_cli(clients[1], "purge", "game/a", "--yes")
        await restore_in_place(production, tmp_path)
        assert await get_status(clients[0], "game/a") == 200


async def test_purge_that_is_rehearsed_on_a_restored_copy_does_not_apply(tmp_path):
    async with open_dev() as production, open_dev() as rehearsal:
        clients = [cluster.nodes[0].client for cluster in (production, rehearsal)]
        version = await clients[0].save_file("game/a", b"1")
        await run_cli(clients[0], "backup", "create", tmp_path)
        await run_cli(clients[1], "backup", "restore", tmp_path)
        await run_cli(clients[1], "purge", "game/a", "--version", version["id"], "--yes")
        await restore_in_place(production, tmp_path)
        assert await get_status(clients[0], "game/a") == 200


async def test_verify_replaces_a_damaged_second_copy(tmp_path):
    async with open_dev() as cluster:
        admin = cluster.nodes[0].client
        await run_cli(admin, "group", "add", "early-group", "bob")
        await run_cli(admin, "backup", "create", tmp_path)
        expected = await run_cli(admin, "access", "list")
        flip_bit(tmp_path / "system-records.v1", 40)
        await run_cli(None, "backup", "verify", tmp_path)
        (log,) = tmp_path.glob("catalog-*.log")
        flip_bit(log, log.read_bytes().index(b"early-group"))
        await restore_in_place(cluster, tmp_path, "--allow-damage", expected_status=1)
        assert await run_cli(admin, "access", "list") == expected
