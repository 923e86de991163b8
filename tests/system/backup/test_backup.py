"""`deltastore backup` on real processes: under load, with kills, with purges and with damage."""

import asyncio
import os
import subprocess
from contextlib import asynccontextmanager, contextmanager
from itertools import count
from random import Random

from aiohttp import web
from aiohttp.test_utils import RawTestServer

from cluster import Client, build_target, find_binary, gather_results, wait_until
from operations import MIB, create_user, open_dev, run_cli, save_change, send_json
from purge.test_purge import SECRET, list_files_with

DEPOTS = ("game", "art", "release")


async def read_history(client, depots=DEPOTS):
    """Return all that users can see, after checking every content by its hash."""
    paths = (await run_cli(client, "ls", "--deleted"))["files"]
    logs = await gather_results(client.get_log(file["path"]) for file in paths)
    versions = {version["id"]: version for log in logs for version in log}
    for version in versions.values():
        if not version["deleted"] and not version.get("purged"):
            await client.check_version(version)
    history = {"versions": versions, "tags": await run_cli(client, "tag", "list")}
    for depot in depots:
        position = await client.send_request("GET", build_target("position", prefix=f"{depot}/"))
        locks = await run_cli(client, "locks", depot)
        history[depot] = (position.get_json(), await run_cli(client, "changes", depot), locks)
    return history


async def save_edits(client, path, size, version_count):
    rng, parents = Random(path), []
    content = bytearray(rng.randbytes(size))
    for _ in range(version_count):
        offset = rng.randrange(size)
        content[offset : offset + 20] = rng.randbytes(20)
        parents = [await client.save_file(path, bytes(content), parents)]
    return parents[0]


@contextmanager
def start_cli(client, *arguments, **variables):
    """Run a command in the background, and kill it on exit."""
    environment = os.environ | {"DELTASTORE_URL": client.url, "DELTASTORE_TOKEN": client.token}
    with subprocess.Popen([find_binary(), *arguments], env=environment | variables) as process:
        try:
            yield process
        finally:
            process.kill()


async def test_restore_into_another_shape_keeps_ids_numbers_times_tags_and_locks(tmp_path):
    backup, workspace = tmp_path / "backup", tmp_path / "workspace"
    async with open_dev(sites=3) as source, open_dev(sites=2, nodes=4) as target:
        admin, restored = source.nodes[0].client, target.nodes[0].client
        head = await save_edits(admin, "game/level", 100_000, 40)
        await save_edits(source.nodes[1].client, "art/model", 9 * MIB, 3)
        await save_change(admin, {f"game/many/{index}": b"%d" % index for index in range(300)})
        await admin.save_file("game/empty", b"")
        await admin.save_file("game/imported", b"old", author="ada", time="2001-02-03T04:05:06Z")
        await source.wait_until_converged()
        await run_cli(admin, "tag", "create", "build-1", "--prefix", "game/")
        first = await run_cli(admin, "backup", "create", backup)
        assert first["stored_bytes"] < first["logical_bytes"] / 3

        await run_cli(admin, "branch", "create", "game/", "release/")
        await run_cli(admin, "clone", "art", workspace)
        await run_cli(admin, "lock", "model", cwd=workspace)
        for text in (b"left", b"right"):
            await admin.save_file("game/level", text, [head])
        user = await create_user(admin, write=[""])
        refusal = await run_cli(user, "backup", "create", tmp_path / "denied", expected_status=1)
        assert refusal["error"] == "forbidden"
        expected = await read_history(admin)
        assert (await run_cli(admin, "backup", "create", backup))["new_content_count"] == 2
        assert (await run_cli(None, "backup", "verify", backup))["damaged_versions"] == []

        refusal = await run_cli(admin, "backup", "restore", backup, expected_status=1)
        assert "already holds" in refusal["message"]
        await run_cli(restored, "backup", "restore", backup)
        source.kill_nodes(source.nodes)
        for site in target.sites:
            assert await read_history(site[-1].client) == expected
        assert (await run_cli(restored, "verify"))["failures"] == []
        await run_cli(restored, "clone", "game", tmp_path / "tagged", "--tag", "build-1")
        assert (tmp_path / "tagged/level").stat().st_size == head["size"]
        assert len((await run_cli(restored, "token", "list"))["tokens"]) == 1

        await restored.save_file("game/later", b"later")
        (latest, *_) = (await run_cli(restored, "changes", "game"))["changes"]
        assert latest["number"] == expected["game"][0]["number"] + 1
        assert (await run_cli(restored, "backup", "create", backup))["new_content_count"] == 1
        await target.wait_until_converged()


async def test_backups_under_load_and_kills_hold_every_acknowledged_save(tmp_path):
    backup, acknowledged = tmp_path / "backup", []
    async with open_dev(sites=3, nodes=3) as source, open_dev(sites=3, nodes=1) as target:

        async def save_forever(index):
            client, rng, parents = source.sites[index % 3][0].client, Random(index), []
            path, content = f"{DEPOTS[index % 2]}/{index}", rng.randbytes(200_000)
            for number in count():
                content = content[30:] + rng.randbytes(30)
                parents = [await client.save_file(path, content, parents)]
                acknowledged.extend(parents)
                acknowledged.append(await client.save_file(f"{path}-{number}", rng.randbytes(99)))
                await asyncio.sleep(0.02)

        async def wait_for_saves(save_count):
            expected_count = len(acknowledged) + save_count

            async def find_problem():
                assert not any(task.done() for task in load), [t for t in load if t.done()]
                return None if len(acknowledged) >= expected_count else "too few saves"

            await wait_until(find_problem)

        load = [asyncio.create_task(save_forever(index)) for index in range(6)]
        admin = source.sites[0][0].client
        try:
            for round_index in range(5):
                await wait_for_saves(100)
                killed_nodes = [source.sites[round_index % 2][1 + round_index % 2]]
                with start_cli(admin, "backup", "create", backup):
                    await asyncio.sleep(0.05 * 2**round_index)
                    source.kill_nodes(killed_nodes)
                source.restart_nodes(killed_nodes)
                await source.wait_until_ready()
            expected = list(acknowledged)
            source.kill_nodes(source.sites[0][2:])
            await run_cli(admin, "backup", "create", backup)
        finally:
            for task in load:
                task.cancel()
        numbered = {
            depot: (await run_cli(admin, "changes", depot))["changes"] for depot in DEPOTS[:2]
        }

        restored, killed_nodes = target.nodes[0].client, target.nodes[1:2]
        with start_cli(restored, "backup", "restore", backup):
            await wait_until(lambda: target.find_status_problem(target.nodes, is_restoring=True))
            target.kill_nodes(killed_nodes)
        target.restart_nodes(killed_nodes)
        await target.wait_until_ready()
        refusal = await killed_nodes[0].client.send_once("PUT", "/v1/files/game/early", b"early")
        refusal.check_error(503, "unavailable")
        (await restored.send_once("GET", "/v1/list")).check_error(503, "unavailable")
        await run_cli(restored, "backup", "restore", backup)
        history = await read_history(killed_nodes[0].client, DEPOTS[:2])
        for version in expected:
            assert history["versions"][version["id"]].items() <= version.items()
        for depot, changes in numbered.items():
            restored_changes = history[depot][1]["changes"]
            assert {change["id"] for change in restored_changes} >= {
                version["change"] for version in expected if version["path"].startswith(depot)
            }
            assert restored_changes[-100:] == changes[-100:]
        await target.wait_until_converged()


async def test_backup_undoes_a_wrong_purge_and_can_lose_a_leaked_key(tmp_path):
    backup = tmp_path / "backup"
    async with open_dev() as source, open_dev() as target:
        admin, restored = source.nodes[0].client, target.nodes[0].client
        content = Random(1).randbytes(50_000)
        leak = await admin.save_file("game/config", SECRET + content)
        fixed = await admin.save_file("game/config", content, [leak])
        needed = await admin.save_file("game/needed", b"needed")
        await run_cli(admin, "backup", "create", backup)
        late = await admin.save_file("game/late", b"never in the backup")
        ids = [
            (await run_cli(admin, "purge", v["path"], "--version", v["id"], "--yes"))["purge"]["id"]
            for v in (leak, needed, late)
        ]
        await run_cli(admin, "tag", "create", "after-purges", "--prefix", "game/")
        assert (await run_cli(admin, "backup", "create", backup))["unerased_count"] == 2
        extract = ("backup", "get", backup, "game/needed", "--version", needed["id"][:8], "-o")
        await run_cli(None, *extract, tmp_path / "needed")
        assert (tmp_path / "needed").read_bytes() == b"needed"

        listed = (await run_cli(None, "backup", "purge", backup))["purges"]
        assert [purge["id"] for purge in listed] == ids[:2]
        assert list_files_with(SECRET[100:200], backup)
        await run_cli(None, "backup", "purge", backup, "--id", ids[0], "--yes")
        await run_cli(admin, "backup", "create", backup, "--repair")
        assert list_files_with(SECRET[100:200], backup) == []
        assert (await run_cli(None, "backup", "verify", backup))["damaged_versions"] == []

        restore = ("backup", "restore", backup, "--undo-purge")
        for id_ in (ids[0], ids[2]):
            refusal = await run_cli(restored, *restore, id_, expected_status=1)
            assert "cannot be undone" in refusal["message"]
        await run_cli(restored, *restore, ids[1])
        for version in (leak, late):
            (await restored.read_file(version["path"], version["id"])).check_error(410, "purged")
        await target.wait_until_converged()
        for version in (needed, fixed):
            await target.nodes[1].client.check_version(version)
        for arguments in (("tag", "list"), ("changes", "game")):
            assert await run_cli(restored, *arguments) == await run_cli(admin, *arguments)
        refusal = await run_cli(restored, "backup", "create", backup, expected_status=1)
        assert "Use a new directory" in refusal["message"]


def flip_byte(directory, pattern, file_pattern):
    (path,) = (path for path in directory.glob(file_pattern) if pattern in path.read_bytes())
    data = bytearray(path.read_bytes())
    data[data.rindex(pattern)] ^= 1
    path.write_bytes(data)


async def test_damage_in_a_backup_is_found_repaired_or_left_out(tmp_path):
    backup = tmp_path / "backup"
    async with open_dev() as source, open_dev() as target:
        admin, restored = source.nodes[0].client, target.nodes[0].client
        damaged = await admin.save_file("game/damaged", SECRET)
        intact = await admin.save_file("game/intact", b"intact", message="a message to damage")
        (tmp_path / "notes.txt").touch()
        refusal = await run_cli(admin, "backup", "create", tmp_path, expected_status=1)
        assert 'holds "notes.txt" and no backup' in refusal["message"]
        await run_cli(admin, "backup", "create", backup)
        for pattern, file_pattern in ((b"a message", "catalog-*.log"), (SECRET, "content-*.log")):
            flip_byte(backup, pattern, file_pattern)
            await run_cli(None, "backup", "verify", backup, expected_status=1)
            await run_cli(admin, "backup", "create", backup, "--repair")
            assert (await run_cli(None, "backup", "verify", backup))["version_count"] == 2

        flip_byte(backup, SECRET, "content-*.log")
        refusal = await run_cli(restored, "backup", "restore", backup, expected_status=1)
        assert "game/damaged" in refusal["message"] and "--allow-damage" in refusal["message"]
        report = await run_cli(
            restored, "backup", "restore", backup, "--allow-damage", expected_status=1
        )
        assert report["damaged_versions"] == [{"path": "game/damaged", "id": damaged["id"]}]
        await restored.check_version(intact)
        await restored.save_file("game/damaged", SECRET, [damaged])
        await target.wait_until_converged()
        await target.nodes[1].client.check_version(damaged)


async def test_workspace_that_is_newer_than_the_backup_loses_no_work(tmp_path):
    backup, workspace = tmp_path / "backup", tmp_path / "workspace"
    async with open_dev() as cluster:
        admin = cluster.nodes[0].client
        for name in ("edited", "same"):
            await admin.save_file(f"game/{name}", b"old")
        await run_cli(admin, "backup", "create", backup)
        await run_cli(admin, "clone", "game", workspace)
        for name in ("edited", "added"):
            (workspace / name).write_bytes(b"saved after the backup")
        await run_cli(admin, "save", "-m", "lost", cwd=workspace)
        await run_cli(admin, "sync", cwd=workspace)

        await restore_in_place(cluster, backup)
        await admin.save_file("game/other", b"takes the number of the lost change")
        report = await run_cli(admin, "sync", cwd=workspace, expected_status=3)
        assert "lost" in str(report), report
        for name in ("edited", "added"):
            assert (workspace / name).read_bytes() == b"saved after the backup"
        await run_cli(admin, "save", "-m", "again", cwd=workspace)
        await run_cli(admin, "clone", "game", tmp_path / "fresh")
        expected = {path.name: path.read_bytes() for path in workspace.glob("[!.]*")}
        assert sorted(expected) == ["added", "edited", "other", "same"]
        assert {p.name: p.read_bytes() for p in (tmp_path / "fresh").glob("[!.]*")} == expected


async def test_files_stored_against_another_file_stay_deltas_in_a_backup(tmp_path):
    backup, workspace = tmp_path / "backup", tmp_path / "workspace"
    async with open_dev(sites=2) as source:
        admin, content = source.nodes[0].client, bytearray(Random(1).randbytes(MIB))
        await admin.save_file("art/shot_v1.bin", bytes(content))
        await run_cli(admin, "clone", "art", workspace)
        for numbers in ([2, 3], [4]):
            for number in numbers:
                content[number * 1000] ^= 1
                (workspace / f"shot_v{number}.bin").write_bytes(content)
            await run_cli(admin, "save", "-m", "Save as", cwd=workspace)
            async with open_proxy(admin, lambda _: asyncio.sleep(0)) as (client, reply_sizes):
                report = await create_backup(client, backup)
            assert report["stored_bytes"] < 1.1 * MIB
            assert sum(reply_sizes) < (0.1 if numbers == [4] else 1.1) * MIB
        assert report["content_count"] == 4
        assert (await run_cli(None, "backup", "verify", backup))["damaged_versions"] == []


async def restore_in_place(cluster, backup, *options, expected_status=0):
    cluster.kill_nodes(cluster.nodes)
    cluster.wipe_nodes(cluster.nodes)
    cluster.restart_nodes(cluster.nodes)
    await cluster.wait_until_ready()
    admin = cluster.nodes[0].client
    await run_cli(admin, "backup", "restore", backup, *options, expected_status=expected_status)


async def test_restore_revokes_the_tokens_that_the_backup_cannot_vouch_for(tmp_path):
    backup = tmp_path / "backup"
    async with open_dev("--set", "limits.revocation_interval_ms=600000") as cluster:
        admin = cluster.nodes[0].client

        async def get_statuses(*users):
            url = cluster.nodes[1].client.url
            clients = [Client(cluster.session, url, user.token) for user in users]
            return [(await client.send_request("GET", "/v1/whoami")).status for client in clients]

        early, late = await create_user(admin, "early"), await create_user(admin, "late")
        await run_cli(admin, "token", "revoke", early.token)
        await run_cli(admin, "backup", "create", backup)
        await run_cli(admin, "token", "revoke", late.token)
        unknown = await create_user(admin, "unknown")
        await restore_in_place(cluster, backup, "--keep-tokens")
        assert await get_statuses(admin, early, late, unknown) == [200, 401, 200, 200]
        await restore_in_place(cluster, backup)
        users = (admin, early, late, unknown, await create_user(admin, "late"))
        assert await get_statuses(*users) == [200, 401, 401, 401, 200]
        cluster.kill_nodes(cluster.nodes)
        cluster.restart_nodes(cluster.nodes)
        assert await get_statuses(*users) == [200, 401, 401, 401, 200]


@asynccontextmanager
async def open_proxy(client, observe_request):
    """Yield a client whose requests wait for observe_request(path), and the sizes of the replies."""
    reply_sizes = []

    async def forward_request(request):
        body = await request.read()
        await observe_request(request.path)
        reply = await client.send_request(request.method, request.raw_path, body or None)
        reply_sizes.append(reply.size)
        content_type = {"Content-Type": reply.headers.get("Content-Type", "")}
        return web.Response(status=reply.status, body=reply.body, headers=content_type)

    async with RawTestServer(forward_request) as server:
        yield Client(client.session, f"http://127.0.0.1:{server.port}", client.token), reply_sizes


async def create_backup(client, backup, expected_status=0):
    arguments = ("backup", "create", backup)
    variables = {"DELTASTORE_DISCOVER_NODES": "false"}
    return await run_cli(client, *arguments, expected_status=expected_status, **variables)


async def test_backup_ends_although_each_content_is_purged_before_it_is_copied(tmp_path):
    backup = tmp_path / "backup"
    async with open_dev() as cluster:
        admin = cluster.nodes[0].client
        versions = [await admin.save_file("game/0", b"0")]

        async def replace_file(path):
            if path == "/v1/backup/content":
                await run_cli(admin, "purge", versions[-1]["path"], "--yes")
                versions.append(await admin.save_file(f"game/{len(versions)}", b"later"))

        async with open_proxy(admin, replace_file) as (client, _):
            assert (await create_backup(client, backup))["content_count"] == 0
        assert (await run_cli(None, "backup", "verify", backup))["version_count"] == 1
        await restore_in_place(cluster, backup)
        (await admin.read_file("game/0")).check_error(410, "purged")


async def test_restore_takes_the_purges_of_an_interrupted_run_and_not_its_contents(tmp_path):
    backup, rng = tmp_path / "backup", Random(4)
    async with open_dev() as cluster:
        admin = cluster.nodes[0].client
        kept = await admin.save_file("game/kept", b"kept")
        await admin.save_file("game/leak", b"leak")
        await run_cli(admin, "backup", "create", backup)
        await run_cli(admin, "purge", "game/leak", "--yes")
        copy = {"copy_path": "game/kept", "copy_version": kept["id"]}
        (await admin.send_save("PUT", "game/copy", **copy)).get_json(201)
        later = await admin.save_file("game/later", SECRET + rng.randbytes(5000))
        await admin.save_file("game/later", b"never copied", [later])
        created = await run_cli(admin, "token", "create", "--user", "ada", "--admin")
        token = Client(cluster.session, admin.url, created["token"])

        async def revoke_token(path):
            if path == "/v1/backup/content" and list_files_with(SECRET[100:200], backup):
                await run_cli(admin, "token", "revoke", token.token)

        async with open_proxy(token, revoke_token) as (client, _):
            await create_backup(client, backup, expected_status=1)
        assert list_files_with(SECRET[100:200], backup)
        await restore_in_place(cluster, backup)
        (await admin.read_file("game/leak")).check_error(410, "purged")
        await admin.check_version(kept)
        assert await admin.get_heads("game/later") == []
        assert list_files_with(SECRET[100:200], cluster.directory / "cluster") == []


async def test_backup_without_two_sites_is_incomplete_until_one_returns(tmp_path):
    backup = tmp_path / "backup"
    async with open_dev(sites=3) as source, open_dev() as target:
        (first, *others), restored = source.nodes, target.nodes[0].client
        version = await first.client.save_file("game/a", b"content")
        await source.wait_until_converged()
        source.kill_nodes(others)
        for client, action in [(first.client, "create"), (None, "verify"), (restored, "restore")]:
            report = await run_cli(client, "backup", action, backup, expected_status=1)
            assert report["missing_sites"] == ["b", "c"]
        await restored.check_version(version)
        source.restart_nodes(others)
        await source.wait_until_converged()
        await run_cli(first.client, "cluster", "status", "--wait", "90")
        source.kill_nodes(others[1:])
        for action in ("create", "verify"):
            assert (await run_cli(first.client, "backup", action, backup))["missing_sites"] == []


async def test_restore_ends_although_its_concurrent_transfers_share_a_slow_link(tmp_path):
    async with open_dev() as source, open_dev("--wan-mbit-s", "4") as target:
        admin, rng = source.nodes[0].client, Random(1)
        # Together they take 19 s, and each alone has a timeout of 9 s.
        files = {f"game/{index}": rng.randbytes(300_000) for index in range(32)}
        versions = await gather_results(admin.save_file(*file) for file in files.items())
        await run_cli(admin, "backup", "create", tmp_path)
        await run_cli(target.nodes[0].client, "backup", "restore", tmp_path)
        await target.wait_until_converged()
        await gather_results(map(target.nodes[1].client.check_version, versions))


async def test_backup_counts_a_joining_site_that_does_not_answer(tmp_path):
    async with open_dev(sites=4) as cluster:
        admin, (stopped, joining) = cluster.nodes[0].client, cluster.nodes[2:]
        cluster.kill_nodes([joining])
        await run_cli(admin, "site", "mark-lost", joining.site, "--yes")
        await run_cli(admin, "cluster", "status", "--wait", "60")
        # The epoch that activates a site needs every active one.
        cluster.kill_nodes([stopped])
        reply = await send_json(admin, "POST", "/v1/membership", operation="rejoin", site="d")
        assert reply.status == 200, reply
        report = await run_cli(admin, "backup", "create", tmp_path, expected_status=1)
        assert report["missing_sites"] == ["c", "d"]
        cluster.restart_nodes([joining])

        async def find_problem():
            reports = (await admin.send_request("GET", "/v1/cluster")).get_json()["nodes"]
            return None if reports[3]["status"] else "the joining site is unreachable"

        await wait_until(find_problem)
        assert (await run_cli(admin, "backup", "create", tmp_path))["unreachable_sites"] == ["c"]


async def test_purge_of_a_backup_erases_what_it_knows_and_fails_while_two_sites_are_silent(
    tmp_path,
):
    async with open_dev(sites=3) as cluster:
        admin = cluster.nodes[0].client
        await admin.save_file("game/leak", SECRET)
        await run_cli(admin, "backup", "create", tmp_path)
        await cluster.wait_until_converged()
        cluster.kill_nodes(cluster.sites[2])
        await run_cli(admin, "backup", "purge", tmp_path, "--yes")
        await run_cli(admin, "purge", "game/leak", "--yes", expected_status=4)
        cluster.kill_nodes(cluster.sites[1])
        await run_cli(admin, "backup", "purge", tmp_path, "--yes", expected_status=1)
        assert list_files_with(SECRET[100:200], tmp_path) == []


async def test_purge_of_an_older_copy_erases_the_contents_of_later_purges(tmp_path):
    async with open_dev() as cluster, open_dev() as other_cluster:
        admin, other = cluster.nodes[0].client, other_cluster.nodes[0].client
        for client in (admin, other):
            await save_change(client, {"game/leak": SECRET, "game/kept": b"kept"})
        await run_cli(admin, "backup", "create", tmp_path)
        await admin.save_file("game/later", b"later")
        await run_cli(other, "backup", "purge", tmp_path, "--yes", expected_status=1)
        for client in (admin, other):
            await run_cli(client, "purge", "game/leak", "--yes")
        for client in (other, None):
            await run_cli(client, "backup", "purge", tmp_path, "--yes", expected_status=1)
        assert len((await run_cli(admin, "backup", "purge", tmp_path))["purges"]) == 1
        assert (await run_cli(None, "backup", "purge", tmp_path))["purges"] == []
        assert list_files_with(SECRET[100:200], tmp_path)

        await run_cli(admin, "backup", "purge", tmp_path, "--yes")
        assert list_files_with(SECRET[100:200], tmp_path) == []
        await run_cli(None, "backup", "verify", tmp_path)
        await restore_in_place(cluster, tmp_path)
        for name, status in {"leak": 410, "kept": 200, "later": 404}.items():
            assert (await admin.send_request("GET", f"/v1/files/game/{name}")).status == status
        await run_cli(admin, "backup", "create", tmp_path)
