"""A fault costs a mount time or gives an error, and never a wrong or short read."""

import asyncio
import errno
import os
import shutil
from random import Random

import pytest

from cluster import wait_until
from farms.mounts import check_errno, drop_cached_pages, mount_file_system, open_mount, run_program
from operations import MIB, create_user, open_dev, run_cli, save_change, send_json

CACHE = ".deltastore-cache"
PREFETCH_LIFETIME_S = 5
POSITION_CHECK_INTERVAL_S = 1


async def save_files(client, prefix, directory_count=1):
    """Give each directory a packed, a medium and a large file."""
    rng, files = Random(prefix), {}
    for index in range(directory_count):
        sizes = {"small": 3000, "medium": 200_000, "large": 3 * MIB}
        added = {f"{index}/{name}": rng.randbytes(size) for name, size in sizes.items()}
        await save_change(client, {f"{prefix}/{name}": value for name, value in added.items()})
        files |= added
    return files


def check_files(root, files):
    for name, content in files.items():
        drop_cached_pages(root / name)
        assert (root / name).read_bytes() == content, name


def list_cached_files(directory):
    return [path for path in (directory / CACHE).glob("[0-9]*/*") if path.is_file()]


async def wait_until_cached(directory, file_count):
    async def find_problem():
        paths = [path for path in list_cached_files(directory) if path.name[0] != "."]
        return None if len(paths) == file_count else f"the cache has paths={paths}"

    await wait_until(find_problem)


async def test_killed_and_paused_nodes_cost_only_time(fresh_cluster, tmp_path):
    site, root = fresh_cluster.sites[0], tmp_path / "mount"
    files = await save_files(site[0].client, "nodes", 5)
    await fresh_cluster.wait_until_converged()

    def select_files(index):
        return {name: content for name, content in files.items() if name.startswith(f"{index}/")}

    async with open_mount(site[0].client, "nodes", root, "--change", "4") as mount:
        for index, node in enumerate(site):
            fresh_cluster.kill_nodes([node])
            check_files(root, select_files(index))
            fresh_cluster.restart_nodes([node])
            await fresh_cluster.wait_until_ready()
        fresh_cluster.pause_nodes(site[:1])
        await mount.update_tree("--change", "5")
        check_files(root, files)


async def test_a_dead_site_gives_io_errors_until_it_returns(tmp_path):
    async with open_dev() as cluster:
        admin, root = cluster.nodes[0].client, tmp_path / "mount"
        files = await save_files(admin, "site", 2)
        async with open_mount(admin, "site", root, DELTASTORE_RETRY_TIMEOUT_S="1") as mount:
            os.listdir(root / "0")
            cluster.kill_nodes(cluster.sites[0])
            for name in ("0/small", "0/large", "1/small"):
                check_errno((root / name).read_bytes)
            await mount.update_tree("--change", "1", expected_status=1)
            assert "cannot read" in mount.read_log() and "cannot list" in mount.read_log()
            cluster.restart_nodes(cluster.sites[0])
            await cluster.wait_until_ready()
            check_files(root, files)


async def test_a_number_that_names_another_change_is_not_mixed_into_the_tree(tmp_path):
    async with open_dev() as cluster:
        admin, root = cluster.nodes[0].client, tmp_path / "mount"

        async def restart_cluster(change_disks):
            await cluster.wait_until_converged()
            cluster.kill_nodes(cluster.nodes)
            change_disks(cluster.nodes)
            cluster.restart_nodes(cluster.nodes)
            await cluster.wait_until_ready()

        await admin.save_file("past/first", b"first")
        await restart_cluster(cluster.back_up_nodes)
        await admin.save_file("past/directory/file", b"lost")
        async with open_mount(admin, "past", root) as mount:
            await restart_cluster(cluster.restore_nodes)
            await admin.save_file("past/directory/file", b"other")
            await run_cli(admin, "clone", "past", tmp_path / "clone", "--change", "2")
            await asyncio.sleep(POSITION_CHECK_INTERVAL_S)
            check_errno((root / "directory/file").read_bytes)
            assert "was restored" in mount.read_log()
            assert "was restored" in (await mount.update_tree(expected_status=1))["message"]


async def test_a_killed_mount_gives_errors_and_the_next_one_replaces_it(cluster, tmp_path):
    admin, root, cache = cluster.nodes[0].client, tmp_path / "mount", tmp_path / "cache"
    files = await save_files(admin, "killed", 2)
    spool, settings = cache / CACHE / "spool", {"DELTASTORE_CACHE_DIR": str(cache)}
    async with open_mount(admin, "killed", root, **settings) as mount:
        check_files(root, {"0/small": files["0/small"]})
        with (root / "0/large").open("rb") as file:
            mount.process.kill()
            await mount.process.wait()
            for action in (file.read, (root / "1/small").read_bytes):
                check_errno(action, errno.ENOTCONN, errno.EIO)
    await mount.update_tree(expected_status=1)
    (spool / "interrupted").mkdir(parents=True)
    (spool / "interrupted/content").write_bytes(b"partial")
    async with open_mount(admin, "killed", root, **settings) as mount:
        check_files(root, files)
        assert os.listdir(spool) == ["lock"]
        with (root / "0/large").open("rb"):
            mount.process.terminate()
            assert await mount.process.wait() == 0 and os.listdir(root) == []


@pytest.mark.parametrize("damage", ["overwrite", "truncate", "delete"])
async def test_damage_to_the_cache_gives_no_wrong_byte(cluster, tmp_path, damage):
    admin, root, cache = cluster.nodes[0].client, tmp_path / "mount", tmp_path / "cache"
    files = await save_files(admin, damage)

    async def damage_cache():
        await wait_until_cached(cache, 3)
        for path in list_cached_files(cache):
            with path.open("r+b") as file:
                if damage == "overwrite":
                    file.seek(path.stat().st_size // 2)
                    file.write(b"damage")
                elif damage == "truncate":
                    file.truncate(1000)
        if damage == "delete":
            shutil.rmtree(cache)

    async with open_mount(admin, damage, root, DELTASTORE_CACHE_DIR=str(cache)):
        check_files(root, files)
    # The first mount may have ended before its additions.
    await run_cli(admin, "clone", damage, tmp_path / "clone", DELTASTORE_CACHE_DIR=str(cache))
    await damage_cache()
    async with open_mount(admin, damage, root, DELTASTORE_CACHE_DIR=str(cache)):
        check_files(root, files)
        await damage_cache()
        check_files(root, files)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the kernel reads the cached file")
async def test_passthrough_gives_no_wrong_byte_after_damage_to_an_open_file(cluster, tmp_path):
    admin, root, cache = cluster.nodes[0].client, tmp_path / "mount", tmp_path / "cache"
    content = os.urandom(2 * MIB)
    await admin.save_file("passthrough/level", content)
    variables = {"DELTASTORE_CACHE_DIR": str(cache)}
    await run_cli(admin, "clone", "passthrough", tmp_path / "clone", **variables)
    async with open_mount(admin, "passthrough", root, "--passthrough", **variables):
        with (root / "level").open("rb") as file:
            [path] = list_cached_files(cache)
            with path.open("r+b") as cached_file:
                cached_file.seek(MIB)
                cached_file.write(b"damage")
            is_intact = file.read() == content
    assert is_intact


async def test_a_full_cache_disk_costs_only_space_elsewhere(cluster, tmp_path):
    admin, root = cluster.nodes[0].client, tmp_path / "mount"
    files = await save_files(admin, "full", 2)
    with mount_file_system(tmp_path / "disk", "-t", "tmpfs", "tmpfs", "-o", "size=2M") as disk:
        settings = {"DELTASTORE_CACHE_DIR": str(disk), "TMPDIR": str(tmp_path)}
        for _ in range(2):
            async with open_mount(admin, "full", root, **settings):
                check_files(root, files)
            run_program("cp", "/dev/zero", disk / "filler", expected_status=1)
        async with open_mount(admin, "full", root, **settings | {"TMPDIR": str(disk)}) as mount:
            check_errno((root / "0/large").read_bytes)
            assert "No space left" in mount.read_log()
            check_files(root, {name: files[name] for name in ("0/small", "0/medium")})
            run_program("mount", "-o", "remount,size=20M", disk)
            check_files(root, files)


async def test_a_revoked_token_and_a_purge_stop_reads_of_cached_contents(fresh_cluster, tmp_path):
    admin, root, cache = fresh_cluster.nodes[0].client, tmp_path / "mount", tmp_path / "cache"
    files = await save_files(admin, "rights", 3)
    settings = {"DELTASTORE_CACHE_DIR": str(cache)}
    await run_cli(admin, "clone", "rights", tmp_path / "clone", **settings)
    reader = await create_user(admin, read=["rights/"])
    async with open_mount(reader, "rights", root, **settings) as mount:
        os.listdir(root / "0"), os.listdir(root / "1")
        cached_count = len(list_cached_files(cache))
        for name in ("0/small", "0/large"):
            await run_cli(admin, "purge", f"rights/{name}", "--yes")
            check_errno((root / name).read_bytes)
        assert "purge" in mount.read_log() and len(list_cached_files(cache)) == cached_count - 1
        check_files(root, {"0/medium": files["0/medium"]})
        await run_cli(admin, "token", "revoke", reader.token)
        await asyncio.sleep(PREFETCH_LIFETIME_S)
        for name in ("1/small", "1/medium", "1/large", "2/small"):
            check_errno((root / name).read_bytes)
        assert "revoked" in mount.read_log()
        assert (await mount.update_tree(expected_status=1))["error"] == "unauthenticated"


async def test_mounts_and_workspaces_fetch_each_content_once_and_an_edit_as_a_delta(tmp_path):
    async with open_dev() as cluster:
        admin, cache = cluster.nodes[0].client, tmp_path / "cache"
        files, settings = await save_files(admin, "once"), {"DELTASTORE_CACHE_DIR": str(cache)}
        edited = {"0/large": b"edit" + files["0/large"]}
        await admin.save_file(
            "once/0/large", edited["0/large"], await admin.get_heads("once/0/large")
        )
        received_bytes = 0

        async def copy_stream(reader, writer):
            nonlocal received_bytes
            while block := await reader.read(MIB):
                received_bytes += len(block)
                writer.write(block)
            writer.close()

        async def relay_connection(reader, writer):
            upstream = await asyncio.open_connection("127.0.0.1", admin.url.rpartition(":")[2])
            copies = copy_stream(reader, upstream[1]), copy_stream(upstream[0], writer)
            await asyncio.gather(*copies, return_exceptions=True)

        relay = await asyncio.start_server(relay_connection, "127.0.0.1")
        url = f"http://127.0.0.1:{relay.sockets[0].getsockname()[1]}"
        client = type(admin)(admin.session, url, admin.token)
        settings["DELTASTORE_DISCOVER_NODES"] = "false"
        async with open_mount(client, "once", tmp_path / "1", "--change", "1", **settings) as first:
            await asyncio.to_thread(check_files, first.directory, files)
            await wait_until_cached(cache, 3)
            assert received_bytes > 3 * MIB
            received_bytes = 0
            await first.update_tree()
            await asyncio.to_thread(check_files, first.directory, files | edited)
        async with open_mount(client, "once", tmp_path / "2", **settings) as second:
            await asyncio.to_thread(check_files, second.directory, files | edited)
        await run_cli(client, "clone", "once", tmp_path / "clone", **settings)
        check_files(tmp_path / "clone", files | edited)
        assert received_bytes < 100_000
        relay.close()


async def test_a_detached_mount_leaves_its_successor_mounted(cluster, tmp_path):
    admin, depot = cluster.nodes[0].client, "detached"
    root, files = tmp_path / "mount", await save_files(admin, depot)
    async with open_mount(admin, depot, root) as first:
        with (root / "0/small").open("rb"):
            run_program("umount", "--lazy", root)
            async with open_mount(admin, depot, root):
                first.process.terminate()
                assert await first.process.wait() == 0
                check_files(root, files)


async def test_a_tag_without_a_number_has_the_lockable_files_above_it(cluster, tmp_path):
    admin, depot = cluster.nodes[0].client, "unnumbered"
    await admin.save_file(f"{depot}/.deltastorelockable", b"*.blend\n")
    path = f"{depot}/main/castle.blend"
    entries = [{"path": path, "id": (await admin.save_file(path, b"1"))["id"]}]
    tag = f"{depot}/1.0"
    reply = await send_json(
        admin, "PUT", f"/v1/tags/{tag}", prefix=f"{depot}/main/", entries=entries
    )
    assert reply.status == 201, reply
    async with open_mount(admin, f"{depot}/main", tmp_path / "mount", "--tag", tag) as mount:
        assert (mount.directory / "castle.blend").stat().st_mode & 0o222 == 0
