"""A content counts as absent only if every node that may store it has said so."""

from random import Random

import pytest

from cluster import compute_hash, wait_until
from operations import MIB, create_user, get_reference, open_dev, run_cli, send_json, stage_contents


async def test_purge_of_a_hash_that_only_a_silent_node_stores_is_unavailable():
    async with open_dev(sites=3) as cluster:
        admin, silent = cluster.nodes[0].client, cluster.nodes[2]
        await admin.save_file("game/key", b"clean")
        await cluster.wait_until_converged()
        await stage_contents(silent.client, [({"path": "game/key"}, b"secret")])
        cluster.kill_nodes([silent])
        arguments = ("purge", "game/key", "--hash", compute_hash(b"secret"), "--yes")
        refusal = await run_cli(
            admin, *arguments, expected_status=1, DELTASTORE_RETRY_TIMEOUT_S="0"
        )
        assert refusal["error"] == "unavailable" and "nodes=c1" in refusal["message"]
        assert (await run_cli(admin, "inspect", "game/key"))["failed_nodes"] == ["c1"]


async def test_retry_under_a_full_storage_key_is_accepted_at_a_site_that_lacks_its_content():
    async with open_dev("--set", f"limits.storage_key_bytes_max={MIB}") as cluster:
        first, second = (node.client for node in cluster.nodes)
        base = await first.save_file("game/base", Random(1).randbytes(MIB - 20_000))
        await cluster.wait_until_converged()

        async def stage_content(client, seed):
            content = Random(seed).randbytes(30_000)
            header = {"path": f"game/{seed}", "base": {"version": get_reference(base)}}
            frame = (header | {"hash": compute_hash(content)}, content)
            return (await stage_contents(client, [frame]))[0]

        for client, seed in [(first, 2), (second, 3), (second, 2)]:
            assert "receipt" in await stage_content(client, seed), seed
        assert (await stage_content(second, 4))["failure"]["error"] == "too_large"


async def erase_contents(cluster):
    await cluster.wait_until_converged()
    cluster.kill_nodes(cluster.nodes)
    for node in cluster.nodes:
        for path in node.data_directory.glob("content*"):
            path.unlink()
    cluster.restart_nodes(cluster.nodes)
    await cluster.wait_until_ready()


async def lose_only_content(cluster):
    await erase_contents(cluster)
    await wait_until(lambda: cluster.find_status_problem(cluster.nodes, lost_count=1))


async def test_content_that_no_site_has_is_a_final_error_and_its_path_is_reported():
    async with open_dev(sites=2) as cluster:
        admin = cluster.nodes[0].client
        version = await admin.save_file("game/lost", b"content")
        monitor = await create_user(admin, read=["other"])
        await lose_only_content(cluster)

        (await admin.read_file("game/lost")).check_error(410, "content_lost")
        output = cluster.directory / "output"
        failure = await run_cli(admin, "get", "game/lost", "-o", output, expected_status=1)
        assert failure["error"] == "content_lost"
        for client, expected in [(admin, ["game/lost"]), (monitor, [])]:
            assert (await client.get_status())["lost_paths"] == expected
            reports = (await client.send_request("GET", "/v1/cluster")).get_json()["nodes"]
            assert [report["status"]["lost_paths"] for report in reports] == [expected] * 2
        assert b"deltastore_lost_contents 1" in (await monitor.send_once("GET", "/metrics")).body
        problems = (await run_cli(admin, "cluster", "status"))["problems"]
        assert 'path="game/lost" has a lost version' in problems

        await admin.save_file("game/lost", b"content", [version])
        await admin.check_version(version)
        await wait_until(lambda: cluster.find_status_problem(cluster.nodes, lost_count=0))


async def test_backup_copies_everything_but_a_lost_content_and_names_its_version(tmp_path):
    async with open_dev(sites=2) as cluster:
        admin, backup = cluster.nodes[0].client, tmp_path / "backup"
        lost = await admin.save_file("game/hero", b"lost")
        await lose_only_content(cluster)
        child = await admin.save_file("game/hero", b"child", [lost])
        await admin.save_file("game/other", b"other")

        report = await run_cli(admin, "backup", "create", backup, expected_status=1)
        assert report["uncopied_versions"] == [{"path": "game/hero", "id": lost["id"]}]
        assert report["content_count"] == 2

        await admin.save_file("game/hero", b"lost", [child])
        report = await run_cli(admin, "backup", "create", backup)
        assert (report["uncopied_versions"], report["content_count"]) == ([], 3)
        await run_cli(admin, "backup", "verify", backup)


def list_copies(directory):
    files = [path for path in directory.rglob("*") if path.is_file()]
    return [path.relative_to(directory) for path in files if path.read_bytes() == b"content"]


async def test_rm_keeps_the_last_copy_of_a_lost_content_until_save_repairs_it(tmp_path):
    async with open_dev(sites=2) as cluster:
        admin = cluster.nodes[0].client
        version = await admin.save_file("game/lost", b"content")
        await run_cli(admin, "clone", "game", tmp_path)
        await lose_only_content(cluster)
        refusal = await run_cli(admin, "rm", "lost", cwd=tmp_path, expected_status=1)
        assert "save -m TEXT lost" in refusal["message"]
        assert (tmp_path / "lost").read_bytes() == b"content"
        await run_cli(admin, "save", "-m", "Repair", "lost", cwd=tmp_path)
        await admin.check_version(version)
        await run_cli(admin, "rm", "lost", cwd=tmp_path)


# Not strict, because a background job may read the content and notice the loss.
@pytest.mark.xfail(strict=False, reason="a known issue")
async def test_rm_keeps_the_last_copy_of_a_lost_content_that_no_node_has_noticed(tmp_path):
    async with open_dev(sites=2) as cluster:
        admin = cluster.nodes[0].client
        await admin.save_file("game/lost", Random(1).randbytes(5 * MIB))
        await run_cli(admin, "clone", "game", tmp_path)
        await cluster.wait_until_converged()
        for node in cluster.nodes:
            (path,) = node.data_directory.glob("content-*.large")
            with path.open("r+b") as file:
                file.write(bytes(path.stat().st_size))
        await run_cli(admin, "rm", "lost", cwd=tmp_path)
        assert [path for path in tmp_path.rglob("lost") if path.is_file()]


@pytest.mark.parametrize("options", [(), ("--exact",), ("--change", "1")])
async def test_sync_keeps_the_last_copy_of_a_lost_content(tmp_path, options):
    async with open_dev(sites=2) as cluster:
        admin = cluster.nodes[0].client
        empty = await admin.save_file("game/lost", b"")
        version = await admin.save_file("game/lost", b"content", [empty])
        await run_cli(admin, "clone", "game", tmp_path)
        await lose_only_content(cluster)
        await admin.save_file("game/lost", b"successor", [version])
        report = await run_cli(admin, "sync", *options, cwd=tmp_path)
        (copy,) = list_copies(tmp_path / ".deltastore" / "removed")
        assert copy.name == "lost" and "may be the last copy" in str(report)


@pytest.mark.parametrize("size", [7, 5 * MIB])
async def test_save_repairs_a_lost_content_that_is_no_head_without_a_new_version(tmp_path, size):
    async with open_dev(sites=2) as cluster:
        admin = cluster.nodes[0].client
        version = await admin.save_file("game/lost", Random(1).randbytes(size))
        await run_cli(admin, "clone", "game", tmp_path)
        await lose_only_content(cluster)
        successor = await admin.save_file("game/lost", b"successor", [version])
        refusal = await run_cli(admin, "rm", "lost", cwd=tmp_path, expected_status=1)
        assert "save -m TEXT lost" in refusal["message"]
        report = await run_cli(admin, "save", "-m", "Repair", "lost", cwd=tmp_path)
        assert "is repaired" in str(report) and not report["files"]
        assert [head["id"] for head in await admin.get_heads("game/lost")] == [successor["id"]]

        # A restart ends every receipt.
        cluster.kill_nodes(cluster.nodes)
        cluster.restart_nodes(cluster.nodes)
        await cluster.wait_until_ready()
        await cluster.nodes[1].client.check_version(version)
        await run_cli(admin, "sync", cwd=tmp_path)
        assert not (tmp_path / ".deltastore" / "removed").exists()


async def test_every_node_reports_a_loss_in_its_polls():
    async with open_dev(sites=2, nodes=3) as cluster:

        async def list_flags():
            polls = [send_json(n.client, "POST", "/v1/poll", prefix="game/") for n in cluster.nodes]
            return [(await poll).get_json()["losses"]["has_lost_contents"] for poll in polls]

        await cluster.nodes[0].client.save_file("game/lost", b"content")
        assert await list_flags() == [False] * 6
        await erase_contents(cluster)
        (await cluster.nodes[0].client.read_file("game/lost")).check_error(410, "content_lost")
        assert await list_flags() == [True] * 6


async def test_lost_content_of_a_deleted_shelf_is_named_by_its_target_path(tmp_path):
    workspace = tmp_path / "workspace"
    async with open_dev() as cluster:
        admin = cluster.nodes[0].client
        await admin.save_file("game/empty", b"")
        await run_cli(admin, "clone", "game", workspace)
        (workspace / "gate").write_bytes(b"content")
        await run_cli(admin, "shelve", "-m", "New gate", cwd=workspace)
        (shelf,) = (await run_cli(admin, "shelf", "list", cwd=workspace))["shelves"]
        await run_cli(admin, "shelf", "delete", shelf["name"])
        await erase_contents(cluster)

        async def find_path_problem():
            paths = (await admin.get_status())["lost_paths"]
            return None if "game/gate" in paths else f"lost_paths={paths}"

        await wait_until(find_path_problem)
        report = await run_cli(admin, "backup", "create", tmp_path / "backup", expected_status=1)
        assert "game/gate" in [version["path"] for version in report["uncopied_versions"]]


async def test_save_repairs_a_content_that_is_damaged_at_every_site(tmp_path):
    async with open_dev() as cluster:
        admin = cluster.nodes[0].client
        version = await admin.save_file("game/lost", Random(1).randbytes(5 * MIB))
        await run_cli(admin, "clone", "game", tmp_path)
        await cluster.wait_until_converged()
        cluster.kill_nodes(cluster.nodes)
        for node in cluster.nodes:
            (path,) = node.data_directory.glob("content-*.large")
            path.write_bytes(bytes(path.stat().st_size))
        cluster.restart_nodes(cluster.nodes)
        await cluster.wait_until_ready()
        await run_cli(admin, "verify", expected_status=1)
        await wait_until(lambda: cluster.find_status_problem(cluster.nodes, lost_count=1), 90)
        await run_cli(admin, "save", "-m", "Repair", "lost", cwd=tmp_path)
        await admin.check_version(version)
