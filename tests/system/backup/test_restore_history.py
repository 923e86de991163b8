"""A restore begins another history, and is unfinished at every node until it has ended."""

import asyncio
import json
import os
import shutil
import signal
import subprocess
from datetime import UTC, datetime

import pytest

from backup.test_backup import open_proxy, restore_in_place, start_cli
from cluster import build_target, find_binary, wait_until
from operations import create_user, open_dev, run_cli, save_change
from purge.test_purge import open_intercepting_proxy


async def erase_nodes(cluster, nodes):
    cluster.kill_nodes(nodes)
    cluster.wipe_nodes(nodes)
    cluster.restart_nodes(nodes)
    await cluster.wait_until_ready(nodes)


async def abandon_last_site(cluster, backup):
    """Stop the last site, and restore the others from the directory backup without it."""
    admin, lost_nodes = cluster.nodes[0].client, cluster.sites[-1]
    await run_cli(admin, "cluster", "status", "--wait", "60")
    cluster.kill_nodes(lost_nodes)
    await run_cli(admin, "site", "mark-lost", lost_nodes[0].site, "--yes")
    await run_cli(admin, "cluster", "status", "--wait", "60")
    await erase_nodes(cluster, [node for site in cluster.sites[:-1] for node in site])
    await run_cli(admin, "backup", "restore", backup)


async def interrupt_restore(admin, backup):
    """Kill a restore at its first content."""

    async def kill_restore(path):
        if path == "/v1/restore/content":
            process.kill()

    async def find_problem():
        return "the restore is running" if process.poll() is None else None

    async with open_proxy(admin, kill_restore) as (client, _):
        variables = {"DELTASTORE_DISCOVER_NODES": "false"}
        with start_cli(client, "backup", "restore", backup, **variables) as process:
            await wait_until(find_problem)
            assert process.returncode < 0


async def test_repeated_purge_does_not_repeat_an_undone_purge(tmp_path):
    async with open_dev() as cluster:
        admin, arguments = cluster.nodes[0].client, ("purge", "game/config", "--yes")
        first = await admin.save_file("game/config", b"first")
        leaked = await admin.save_file("game/config", b"leaked key", [first])
        await run_cli(admin, "backup", "create", tmp_path)
        digest = (await run_cli(admin, *arguments[:-1]))["digest"]
        purge = (await run_cli(admin, *arguments, "--digest", digest))["purge"]
        clean = await admin.save_file("game/config", b"clean", [leaked])
        await run_cli(admin, "backup", "create", tmp_path)
        await erase_nodes(cluster, cluster.nodes)
        await run_cli(admin, "backup", "restore", tmp_path, "--undo-purge", purge["id"])
        refusal = await run_cli(admin, *arguments, expected_status=3)
        assert refusal["purge"] is None
        await admin.check_version(leaked)
        await run_cli(admin, *arguments, "--version", leaked["id"])
        await run_cli(admin, *arguments, expected_status=3)
        for version in (first, clean):
            await admin.check_version(version)


@pytest.mark.parametrize("has_file", [False, True])
async def test_repeated_purge_keeps_a_version_that_was_saved_after_a_restore(tmp_path, has_file):
    async with open_dev() as cluster:
        admin, arguments = cluster.nodes[0].client, ("purge", "game/key", "--yes")
        other_machine = str(tmp_path / "absent")
        parents = [await admin.save_file("game/key", b"secret")] if has_file else []
        await run_cli(admin, "backup", "create", tmp_path)
        if not has_file:
            await admin.save_file("game/key", b"secret")
        await run_cli(admin, *arguments)
        await erase_nodes(cluster, cluster.nodes)
        await run_cli(admin, "backup", "restore", tmp_path, DELTASTORE_CONFIG_DIR=other_machine)
        clean = await admin.save_file("game/key", b"clean", parents)
        await run_cli(admin, *arguments, expected_status=3)
        await admin.check_version(clean)


async def test_restore_applies_the_later_purges_of_its_machine_unless_it_undoes_them(tmp_path):
    async with open_dev() as cluster:
        admin = cluster.nodes[0].client

        async def restore_backup(name, *options):
            await erase_nodes(cluster, cluster.nodes)
            await run_cli(admin, "backup", "restore", tmp_path / name, *options)

        leaked = await admin.save_file("game/key", b"secret")
        clean = await admin.save_file("game/key", b"clean", [leaked])
        await run_cli(admin, "backup", "create", tmp_path / "first")
        source = {"copy_path": leaked["path"], "copy_version": leaked["id"]}
        (await admin.send_save("PUT", "later/key", **source)).get_json(201)
        purge = (await run_cli(admin, "purge", "later/key", "--yes"))["purge"]
        await restore_backup("first")
        for node in cluster.nodes:
            (await node.client.read_file(leaked["path"], leaked["id"])).check_error(410, "purged")
            await node.client.check_version(clean)
        assert (await run_cli(admin, "purge", "--list"))["purges"] == [purge]
        await run_cli(admin, "backup", "create", tmp_path / "purged")

        await restore_backup("first", "--undo-purge", purge["id"])
        await admin.check_version(leaked)
        await run_cli(admin, "backup", "create", tmp_path / "undone")
        await restore_backup("undone")
        await admin.check_version(leaked)


async def test_restore_ignores_the_purge_of_equal_bytes_in_another_cluster(tmp_path):
    async with open_dev() as cluster, open_dev() as other:
        admin = cluster.nodes[0].client
        version = await admin.save_file("game/key", b"secret")
        await run_cli(admin, "backup", "create", tmp_path)
        await other.nodes[0].client.save_file("game/key", b"secret")
        await run_cli(other.nodes[0].client, "purge", "game/key", "--yes")
        await erase_nodes(cluster, cluster.nodes)
        await run_cli(admin, "backup", "restore", tmp_path)
        await admin.check_version(version)


async def test_site_of_an_abandoned_history_cannot_rejoin_but_can_be_backed_up(tmp_path):
    backup, rescue = tmp_path / "backup", tmp_path / "rescue"
    async with open_dev(sites=3) as cluster:
        *survivors, lost = cluster.nodes
        admin = survivors[0].client
        version = await admin.save_file("game/level", b"first")
        await run_cli(admin, "backup", "create", backup)
        purge = (await run_cli(admin, "purge", "game/level", "--yes"))["purge"]
        await run_cli(admin, "backup", "create", backup)
        later = await admin.save_file("game/later", b"only at the lost site")
        await cluster.wait_until_converged()
        await run_cli(admin, "cluster", "status", "--wait", "60")
        cluster.kill_nodes([lost])
        await run_cli(admin, "site", "mark-lost", lost.site, "--yes")
        await run_cli(admin, "cluster", "status", "--wait", "60")
        await erase_nodes(cluster, survivors)
        await run_cli(admin, "backup", "restore", backup, "--undo-purge", purge["id"])

        cluster.restart_nodes([lost])
        await wait_until(lambda: cluster.find_status_problem([lost], is_abandoned=True))
        refusal = await run_cli(admin, "site", "rejoin", lost.site, expected_status=1)
        assert "another history" in refusal["message"]
        (await lost.client.send_once("GET", "/v1/list")).check_error(503, "unavailable")
        refusal = await run_cli(lost.client, "backup", "create", backup, expected_status=1)
        assert "is abandoned" in refusal["message"]
        assert (await run_cli(lost.client, "backup", "create", rescue))["is_abandoned"]
        extract = ("backup", "get", rescue, "game/later", "--version", later["id"])
        await run_cli(None, *extract, "-o", tmp_path / "later")
        assert (tmp_path / "later").read_bytes() == b"only at the lost site"

        # Its tombstones keep it abandoned, like a node that holds no catalog.
        # Releases up to 0.3.0 wrote no flag files.
        for pattern in ("catalog*", "has-*"):
            cluster.kill_nodes([lost])
            for path in lost.data_directory.glob(pattern):
                path.unlink()
            cluster.restart_nodes([lost])
            await wait_until(lambda: cluster.find_status_problem([lost], is_abandoned=True))

        # Both histories now have one purged content.
        await admin.save_file("game/secret", b"secret")
        digest = (await run_cli(admin, "purge", "game/secret"))["digest"]
        await run_cli(admin, "purge", "game/secret", "--digest", digest, "--yes")
        environment = os.environ | {"DELTASTORE_URL": admin.url, "DELTASTORE_TOKEN": admin.token}
        command = [find_binary(), "cluster", "status"]

        async def find_erasure_problem():
            output = await asyncio.to_thread(subprocess.check_output, command, env=environment)
            _, heading, section = output.partition(b"site c (lost)")
            assert heading and b"erased on every node" not in section, output.decode()
            return None if b"not yet on c1" in output else output.decode()

        await wait_until(find_erasure_problem)

        cluster.kill_nodes([lost])
        cluster.wipe_nodes([lost])
        cluster.restart_nodes([lost])
        await wait_until(lambda: cluster.find_status_problem([lost], is_abandoned=False))
        await run_cli(admin, "site", "rejoin", lost.site)
        await cluster.wait_until_converged()
        for node in cluster.nodes:
            await node.client.check_version(version)


async def test_backup_of_an_abandoned_site_lists_absent_contents_and_keeps_the_rest(tmp_path):
    backup, rescue = tmp_path / "backup", tmp_path / "rescue"
    async with open_dev(sites=3, nodes=3) as cluster:
        admin, (*returning, absent) = cluster.nodes[0].client, cluster.sites[2]
        await run_cli(admin, "backup", "create", backup)
        versions = await save_change(admin, {f"game/{index}": b"%d" % index for index in range(20)})
        await run_cli(admin, "cluster", "status", "--wait", "60")
        await run_cli(admin, "verify")
        await abandon_last_site(cluster, backup)

        cluster.restart_nodes(returning)
        await wait_until(lambda: cluster.find_status_problem(returning, is_abandoned=True))
        report = await run_cli(returning[0].client, "backup", "create", rescue, expected_status=1)
        uncopied_ids = {version["id"] for version in report["uncopied_versions"]}
        assert 0 < len(uncopied_ids) < len(versions)
        report = await run_cli(None, "backup", "verify", rescue, expected_status=1)
        assert {version["id"] for version in report["damaged_versions"]} == uncopied_ids
        assert report["version_count"] == len(versions)
        async with open_dev() as target:
            restored, arguments = target.nodes[0].client, ("backup", "restore", rescue)
            refusal = await run_cli(restored, *arguments, expected_status=1)
            assert "--allow-damage" in refusal["message"]
            report = await run_cli(restored, *arguments, "--allow-damage", expected_status=1)
            assert {version["id"] for version in report["damaged_versions"]} == uncopied_ids
            for version in versions:
                if version["id"] not in uncopied_ids:
                    await restored.check_version(version)

        cluster.restart_nodes([absent])

        async def find_unreachable_node():
            for node in cluster.sites[2]:
                reports = (await node.client.send_request("GET", "/v1/cluster")).get_json()["nodes"]
                if not all(report["status"] for report in reports):
                    return f"node={node.name} does not reach every node"

        await wait_until(find_unreachable_node)
        report = await run_cli(returning[0].client, "backup", "create", rescue)
        assert report["new_content_count"] == len(uncopied_ids)


async def test_directory_with_an_undone_purge_without_a_number_is_refused(tmp_path):
    async with open_dev(sites=4) as source, open_dev() as target:
        admin, restored = source.nodes[0].client, target.nodes[0].client
        version = await admin.save_file("game/hero", b"hero")
        await run_cli(admin, "backup", "create", tmp_path)
        # Two of four sites store a change, and cannot number it.
        source.kill_nodes(source.nodes[2:])
        await run_cli(
            admin, "purge", "game/hero", "--version", version["id"], "--yes", expected_status=4
        )
        report = await run_cli(admin, "backup", "create", tmp_path, expected_status=1)
        assert report["missing_sites"] == ["c", "d"]
        (purge,) = (await run_cli(None, "backup", "purge", tmp_path))["purges"]
        arguments = ("backup", "restore", tmp_path, "--undo-purge", purge["id"])
        report = await run_cli(restored, *arguments, expected_status=1)
        assert report["missing_sites"] == ["c", "d"] and not report["has_lost_records"]
        assert (await restored.read_file("game/hero")).body == b"hero"
        refusal = await run_cli(restored, "backup", "create", tmp_path, expected_status=1)
        assert "Use a new directory" in refusal["message"]


async def test_unfinished_restore_is_neither_served_nor_backed_up(tmp_path):
    backup = tmp_path / "backup"
    async with open_dev() as cluster:
        admin, emptied = cluster.nodes[0].client, cluster.nodes[1]
        version = await admin.save_file("game/level", b"level")
        await run_cli(admin, "backup", "create", backup)
        await erase_nodes(cluster, cluster.nodes)
        await interrupt_restore(admin, backup)
        await erase_nodes(cluster, [emptied])
        (await emptied.client.send_once("GET", "/v1/list")).check_error(503, "unavailable")
        reply = await admin.send_once("POST", "/v1/backup/log", bytes(2))
        reply.check_error(503, "unavailable")

        assert not (await run_cli(admin, "backup", "restore", backup))["was_finished"]
        assert (await run_cli(admin, "backup", "restore", backup))["was_finished"]
        await emptied.client.check_version(version)


async def test_restore_does_not_continue_from_a_copy_with_other_purges(tmp_path):
    purged_copy, unpurged_copy = tmp_path / "purged", tmp_path / "unpurged"
    async with open_dev() as cluster:
        admin = cluster.nodes[0].client
        await save_change(admin, {"game/key": b"secret", "game/level": b"level"})
        await run_cli(admin, "backup", "create", purged_copy)
        shutil.copytree(purged_copy, unpurged_copy)
        other_machine = str(tmp_path / "config")
        await run_cli(admin, "purge", "game/key", "--yes", DELTASTORE_CONFIG_DIR=other_machine)
        await run_cli(admin, "backup", "purge", purged_copy, "--yes")
        await erase_nodes(cluster, cluster.nodes)
        await interrupt_restore(admin, purged_copy)
        refusal = await run_cli(admin, "backup", "restore", unpurged_copy, expected_status=1)
        assert "another restore" in refusal["message"]
        await run_cli(admin, "backup", "restore", purged_copy)
        (await admin.read_file("game/key")).check_error(410, "purged")


async def test_time_selects_the_same_tree_after_a_restore_and_an_import(tmp_path):
    async with open_dev() as cluster:
        admin = cluster.nodes[0].client
        await admin.save_file("game/a", b"a", author="ada", time="2001-01-01T00:00:00Z")
        time = f"{datetime.now(UTC):%Y-%m-%dT%H:%M:%S.%fZ}"
        await run_cli(admin, "changes", "game")
        target = build_target("position", prefix="game/", at=time)
        assert (await admin.send_request("GET", target)).get_json()["number"] == 1
        await run_cli(admin, "backup", "create", tmp_path)
        await restore_in_place(cluster, tmp_path)
        await admin.save_file("game/b", b"b", author="ada", time="2002-01-01T00:00:00Z")
        assert len((await run_cli(admin, "changes", "game"))["changes"]) == 2
        assert (await admin.send_request("GET", target)).get_json()["number"] == 1


async def test_site_that_was_lost_during_a_restore_rejoins_and_serves(tmp_path):
    async with open_dev(sites=3) as cluster:
        admin, lost = cluster.nodes[0].client, cluster.nodes[2]
        version = await admin.save_file("game/level", b"level")
        await run_cli(admin, "backup", "create", tmp_path)
        await erase_nodes(cluster, cluster.nodes)
        await interrupt_restore(admin, tmp_path)
        cluster.kill_nodes([lost])
        await run_cli(admin, "site", "mark-lost", lost.site, "--yes")
        await run_cli(admin, "backup", "restore", tmp_path)
        user = await create_user(admin, read=["game"])
        await run_cli(admin, "site", "rejoin", lost.site)

        async def find_problem():
            sites = (await run_cli(admin, "cluster", "status"))["layout"]["sites"]
            return None if sites[2]["state"] == "active" else "the site has not joined"

        # So the node sees no epoch in which its site is lost or joining.
        await wait_until(find_problem)
        cluster.restart_nodes([lost])
        await cluster.wait_until_converged()
        await lost.client.check_version(version)
        await run_cli(admin, "backup", "restore", tmp_path, expected_status=1)
        await user.check_version(version)


@pytest.mark.parametrize("is_upgraded", [False, True])
async def test_node_refuses_the_data_directory_of_another(is_upgraded):
    async with open_dev() as cluster, open_dev() as pilot:
        for upgraded in [cluster, pilot] * is_upgraded:
            upgraded.kill_nodes(upgraded.nodes)
            for path in upgraded.directory.glob("cluster/*/layout.json"):
                path.write_text(json.dumps(json.loads(path.read_text()) | {"random_id": 0}))
            upgraded.wipe_nodes(upgraded.nodes)
            upgraded.restart_nodes(upgraded.nodes)
            await upgraded.wait_until_ready()
        node, foreign = cluster.nodes[0], pilot.nodes[0]
        cluster.kill_nodes([node])
        pilot.kill_nodes([foreign])
        shutil.rmtree(node.data_directory)
        shutil.copytree(foreign.data_directory, node.data_directory)
        process = await asyncio.create_subprocess_exec(*node.command, stderr=subprocess.PIPE)
        try:
            _, message = await asyncio.wait_for(process.communicate(), 60)
        finally:
            if process.returncode is None:
                process.kill()
        assert process.returncode == 1 and b"belongs to another node or cluster" in message


async def test_damage_to_the_first_records_leaves_a_node_in_its_history(tmp_path):
    async with open_dev() as cluster:
        admin, node = cluster.nodes[0].client, cluster.nodes[1]
        version = await admin.save_file("game/level", b"level")
        await run_cli(admin, "backup", "create", tmp_path)
        await restore_in_place(cluster, tmp_path)
        cluster.kill_nodes([node])
        (log,) = node.data_directory.glob("catalog-*.log")
        data = log.read_bytes()
        end = data.index(b"restore.1")
        log.write_bytes(data[:20] + b"x" * (end - 20) + data[end:])
        cluster.restart_nodes([node])
        await cluster.wait_until_converged()
        await node.client.check_version(version)


async def test_follower_fails_when_a_restore_has_removed_or_reused_its_number(tmp_path):
    async with open_dev() as cluster:
        admin, arguments = cluster.nodes[0].client, ("changes", "game", "--follow", "--after")
        await admin.save_file("game/1", b"content")
        await run_cli(admin, "backup", "create", tmp_path)
        await admin.save_file("game/lost", b"content")
        variables = {"DELTASTORE_URL": admin.url, "DELTASTORE_TOKEN": admin.token}
        pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
        follower = await asyncio.create_subprocess_exec(
            find_binary(), *arguments, "0", "-n", "3", env=os.environ | variables, **pipes
        )
        try:
            for number in (b"1 ", b"2 "):
                assert (await follower.stdout.readline()).startswith(number)
            follower.send_signal(signal.SIGSTOP)
            await erase_nodes(cluster, cluster.nodes)
            await run_cli(admin, "backup", "restore", tmp_path)
            refusal = await asyncio.wait_for(run_cli(admin, *arguments, "2", expected_status=1), 90)
            assert "number=2 is unknown" in refusal["message"]
            for path in ("game/2", "game/3"):
                await admin.save_file(path, b"content")
            follower.send_signal(signal.SIGCONT)
            stdout, stderr = await follower.communicate()
        finally:
            if follower.returncode is None:
                follower.kill()
        assert (follower.returncode, stdout) == (1, b"") and b"number=2" in stderr


@pytest.mark.parametrize("last_line", [b"edited\n", b"5\n"])
async def test_lost_version_that_is_saved_again_keeps_its_undo(tmp_path, last_line):
    backup, workspace = tmp_path / "backup", tmp_path / "workspace"
    async with open_dev() as cluster:
        admin, lost_text = cluster.nodes[0].client, b"1\n2\n3\n4\n" + last_line
        first = await admin.save_file("game/a.txt", b"1\n2\n3\n4\n5\n")
        await run_cli(admin, "clone", "game", workspace)
        second = await admin.save_file("game/a.txt", b"1\nundone\n2\n3\n4\n5\n", [first])
        await run_cli(admin, "backup", "create", backup)
        await admin.save_file("game/a.txt", lost_text, [second])
        await run_cli(admin, "sync", cwd=workspace)
        await erase_nodes(cluster, cluster.nodes)
        await run_cli(admin, "backup", "restore", backup)
        await run_cli(admin, "sync", cwd=workspace, expected_status=3)
        await run_cli(admin, "save", "-m", "again", cwd=workspace, expected_status=3)
        heads = await admin.get_heads("game/a.txt")
        assert (workspace / "a.txt").read_bytes() == lost_text
        # Nothing tells `second` from a concurrent edit, so the merge needs a decision.
        await run_cli(admin, "resolve", "a.txt", cwd=workspace, expected_status=3)
        assert await admin.get_heads("game/a.txt") == heads
        marked_text = (workspace / "a.txt").read_bytes()
        assert b"<<<<<<< ours\n" + lost_text in marked_text and b"undone" in marked_text
        (workspace / "a.txt").write_bytes(lost_text)
        await run_cli(admin, "resolve", "a.txt", cwd=workspace)
        assert len(await admin.get_heads("game/a.txt")) == 1
        assert (await admin.read_file("game/a.txt")).body == lost_text


async def test_restore_does_not_wait_for_a_running_node_of_a_lost_site(tmp_path):
    async with open_dev(sites=3) as cluster:
        admin = cluster.nodes[0].client
        await run_cli(admin, "backup", "create", tmp_path)
        await run_cli(admin, "site", "mark-lost", "c", "--yes")
        await run_cli(admin, "cluster", "status", "--wait", "60")
        environment = os.environ | {"DELTASTORE_URL": admin.url, "DELTASTORE_TOKEN": admin.token}
        command = [find_binary(), "backup", "restore", tmp_path]
        result = await asyncio.to_thread(
            subprocess.run, command, env=environment, capture_output=True, check=True
        )
        assert b"still catching up" not in result.stderr


async def test_restore_succeeds_if_the_reply_to_its_last_step_is_lost(tmp_path):
    async with open_dev() as cluster:
        admin = cluster.nodes[0].client
        version = await admin.save_file("game/level", b"level")
        user = await create_user(admin, read=[""])
        await run_cli(admin, "backup", "create", tmp_path)

        async def duplicate_step(request):
            if request.path == "/v1/restore":
                await admin.send_request("POST", request.path, await request.read())

        await erase_nodes(cluster, cluster.nodes)
        async with open_intercepting_proxy(admin, duplicate_step) as proxy:
            await run_cli(proxy, "backup", "restore", tmp_path, DELTASTORE_DISCOVER_NODES="false")
        await admin.check_version(version)
        (await user.send_request("GET", "/v1/whoami")).check_error(401, "unauthenticated")


async def test_last_step_of_a_replaced_restore_is_refused(tmp_path):
    async with open_dev() as cluster:
        admin, steps = cluster.nodes[0].client, []
        for name in ("first", "second"):
            await admin.save_file(f"game/{name}", b"content")
            await run_cli(admin, "backup", "create", tmp_path / name)

        async def record_step(request):
            steps.extend([await request.read()] * (request.path == "/v1/restore"))

        await erase_nodes(cluster, cluster.nodes)
        async with open_intercepting_proxy(admin, record_step) as proxy:
            arguments = ("backup", "restore", tmp_path / "first", "--keep-tokens")
            await run_cli(proxy, *arguments, DELTASTORE_DISCOVER_NODES="false")
        await erase_nodes(cluster, cluster.nodes)
        await run_cli(admin, "backup", "restore", tmp_path / "second")
        reply = await admin.send_request("POST", "/v1/restore", steps[-1])
        assert "another backup" in reply.get_json(400)["message"]
