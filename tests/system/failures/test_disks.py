"""A running node gains, loses and replaces content disks, and its data disk hangs."""

import asyncio
import fcntl
import json
import re
import shutil
import signal
import subprocess
from pathlib import Path
from random import Random

import pytest

from cluster import REQUEST_TIMEOUT_S, gather_results, wait_until
from operations import MIB, open_dev, run_cli

VERSION_COUNT = 4
# Concurrent saves share the cores, whereas the client's timeout is the same for any number of them.
SAVE_CONCURRENCY = 4


def create_disks(parent, names):
    for name in names:
        (parent / name).mkdir()
        (parent / name / "deltastore.label").touch()
    return [parent / name for name in names]


def configure_disks(node, directories):
    config = Path(node.command[-1])
    text = re.sub(r"^content_directories.*\n", "", config.read_text())
    config.write_text(f"content_directories = {json.dumps(list(map(str, directories)))}\n{text}")
    node.process.send_signal(signal.SIGHUP)


async def get_disks(node):
    return {Path(disk["directory"]): disk for disk in (await node.client.get_status())["disks"][1:]}


async def wait_for_disks(node, online, failed=()):
    expected = dict.fromkeys(online, "online") | dict.fromkeys(failed, "failed")

    async def find_problem():
        disks = await get_disks(node)
        states = {directory: disk["state"] for directory, disk in disks.items()}
        return None if states == expected else repr(disks)

    await wait_until(find_problem)
    return await get_disks(node)


async def find_log_problem(cluster, expected_text):
    log = (cluster.directory / "output.log").read_text()
    return None if expected_text in log else f"no node logged {expected_text!r}"


async def save_history(client, path, size):
    rng, versions = Random(path), []
    content = bytearray(rng.randbytes(size))
    for _ in range(VERSION_COUNT):
        offset = rng.randrange(size - 1000)
        content[offset : offset + 1000] = rng.randbytes(1000)
        versions.append(await client.save_file(path, bytes(content), versions[-1:]))
    return versions


async def save_histories(client, depot, sizes):
    semaphore = asyncio.Semaphore(SAVE_CONCURRENCY)

    async def save_in_turn(index, size):
        async with semaphore:
            return await save_history(client, f"{depot}/{index}", size)

    saves = (save_in_turn(index, size) for index, size in enumerate(sizes))
    return [version for history in await gather_results(saves) for version in history]


async def test_unmounted_disk_costs_its_own_share_and_is_replaced_online(tmp_path):
    async with open_dev(sites=2) as cluster:
        node, other = cluster.nodes
        versions = await save_histories(node.client, "old", [100_000])
        directories = create_disks(tmp_path, ["d1", "d2", "d3", 'd"4'])
        configure_disks(node, directories)
        await wait_for_disks(node, directories)
        await cluster.wait_until_converged()
        for saver in cluster.nodes:
            versions += await save_histories(saver.client, saver.name, [5 * MIB] + [200_000] * 20)
        await cluster.wait_until_converged()
        disks = await get_disks(node)
        lost = max(directories, key=lambda directory: disks[directory]["content_bytes"])
        initial_bytes = await cluster.sum_status_field("wan_bytes_sent", [other])

        # An unmounted volume leaves an empty directory.
        lost.rename(tmp_path / "unmounted")
        lost.mkdir()
        await wait_for_disks(node, directories, failed=[lost])
        await cluster.wait_until_converged()
        wan_bytes = await cluster.sum_status_field("wan_bytes_sent", [other]) - initial_bytes
        assert 0.95 < wan_bytes / disks[lost]["content_bytes"] < 1.2
        assert "unmounted or erased" in json.dumps(await run_cli(node.client, "cluster", "status"))
        metrics = (await node.client.send_request("GET", "/metrics")).body.decode()
        for directory in directories:
            labels = f"directory={json.dumps(str(directory))}"
            assert f"deltastore_volume_failed{{{labels}}} {int(directory == lost)}" in metrics

        fetched_count = (await node.client.get_status())["fetched_count"]
        directories += create_disks(tmp_path, ["d5"])
        configure_disks(node, directories)
        disks = await wait_for_disks(node, directories, failed=[lost])
        assert "no mount point" in disks[lost]["error"]
        assert not list(lost.iterdir())
        (lost / "deltastore.label").touch()
        node.process.send_signal(signal.SIGHUP)
        await wait_for_disks(node, directories)
        await cluster.wait_until_converged()
        assert (await node.client.get_status())["fetched_count"] == fetched_count
        assert len(list(node.data_directory.glob("index*.session"))) == len(directories)
        cluster.kill_nodes([other])
        await gather_results(map(node.client.check_version, versions))


async def test_disk_enters_service_once_its_lock_is_free(tmp_path):
    async with open_dev(sites=2) as cluster:
        node, directories = cluster.nodes[0], create_disks(tmp_path, ["disk"])
        # The node's own requests hold this lock for a while after a disk has left service.
        with (directories[0] / "LOCK").open("w") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            configure_disks(node, directories)
            await wait_for_disks(node, [], failed=directories)
        await wait_for_disks(node, directories)


async def test_node_is_pending_from_the_reload_that_removes_a_disk(tmp_path):
    async with open_dev(sites=2) as cluster:
        node, (old, new) = cluster.nodes[0], create_disks(tmp_path, ["old", "new"])
        for directories in ([old], [old, new]):
            configure_disks(node, directories)
            await wait_for_disks(node, directories)
            await node.client.save_file(f"a/{len(directories)}", Random().randbytes(100_000))
            await cluster.wait_until_converged()

        # The absent directory shows in the status that the node has handled the signal.
        configure_disks(node, [new, tmp_path / "absent"])

        async def find_problem():
            status = await node.client.get_status()
            has_reloaded = any(disk["directory"].endswith("absent") for disk in status["disks"])
            return None if has_reloaded and status["pending_replication"] == 0 else repr(status)

        await wait_until(find_problem)
        assert (await get_disks(node))[new]["content_bytes"] >= 200_000


async def test_swapped_disks_are_used_and_copied_or_foreign_ones_are_refused(tmp_path):
    async with open_dev(sites=2) as cluster:
        node, other = cluster.nodes
        first, second, foreign = create_disks(tmp_path, ["d1", "d2", "other"])
        for owner, directories in ((node, [first, second]), (other, [foreign])):
            configure_disks(owner, directories)
            await wait_for_disks(owner, directories)
        versions = await save_histories(node.client, "game", [10_000] * 12)
        await cluster.wait_until_converged()

        cluster.kill_nodes([node])
        moved = first.rename(tmp_path / "moved")
        second.rename(first)
        moved.rename(second)
        cluster.restart_nodes([node])
        await cluster.wait_until_converged()
        await wait_for_disks(node, [first, second])
        assert (await node.client.get_status())["fetched_count"] == 0

        copies = [Path(shutil.copytree(source, f"{source}-copy")) for source in (first, foreign)]
        configure_disks(node, [*copies, second, first])
        disks = await wait_for_disks(node, [first, second], failed=copies)
        assert f"copy of directory={first}" in disks[copies[0]]["error"]
        assert f"belongs to node={other.name}" in disks[copies[1]]["error"]
        cluster.kill_nodes([other])
        await gather_results(map(node.client.check_version, versions))


async def compile_library(name, output_directory):
    library, source = output_directory / f"{name}.so", Path(__file__).with_name(f"{name}.c")
    await asyncio.to_thread(
        subprocess.check_call, ["cc", "-shared", "-fPIC", "-o", library, source]
    )
    return library


async def test_node_starts_and_repairs_a_bad_sector_that_fails_its_whole_folio(tmp_path):
    library = await compile_library("bad_sector", tmp_path)
    async with open_dev(sites=2) as cluster:
        node, other = cluster.nodes
        versions = [
            await node.client.save_file(f"game/{index}", Random(index).randbytes(100_000))
            for index in range(30)
        ]
        await cluster.wait_until_converged()
        cluster.kill_nodes([node])
        (log_file,) = node.data_directory.glob("content-*.log")
        # Without its index, the start reads the whole log.
        (node.data_directory / "content.manifest").unlink()
        node.command[:0] = ["env", f"LD_PRELOAD={library}", f"BAD_FILE={log_file}"]
        cluster.restart_nodes([node])
        await cluster.wait_until_converged()
        assert (await node.client.get_status())["fetched_count"] == 1
        cluster.kill_nodes([other])
        await gather_results(map(node.client.check_version, versions))


async def restart_with_hung_disk_library(cluster, node, tmp_path):
    library = await compile_library("hung_disk", tmp_path)
    cluster.kill_nodes([node])
    node.command[:0] = ["env", f"LD_PRELOAD={library}", f"HUNG_DIRECTORY={node.data_directory}"]
    cluster.restart_nodes([node])
    await cluster.wait_until_converged()


async def test_read_continues_at_another_site_while_reads_of_a_data_disk_hang(tmp_path):
    async with open_dev(sites=2, nodes=3) as cluster:
        client = cluster.sites[0][0].client
        version = await client.save_file("game/level", Random(0).randbytes(6 * MIB))
        await cluster.wait_until_converged()
        reply = await client.send_request("GET", "/v1/inspect/game/level")
        names = [holder["node"] for holder in reply.get_json()["holders"]]
        healthy, _, owner = sorted(cluster.sites[0], key=lambda node: node.name in names)
        await restart_with_hung_disk_library(cluster, owner, tmp_path)
        marker = Path(f"{owner.data_directory}.reads")
        marker.touch()
        try:
            await healthy.client.check_version(version)
            await wait_until(lambda: find_log_problem(cluster, "data_directory hangs"))
        finally:
            marker.unlink()
        await cluster.wait_until_converged()


async def test_sigterm_stops_a_paused_node(tmp_path):
    async with open_dev(sites=2) as cluster:
        node = cluster.nodes[0]
        await restart_with_hung_disk_library(cluster, node, tmp_path)

        async def find_process_problem():
            return "the node is still running" if node.process.is_running() else None

        marker = Path(f"{node.data_directory}.syncs")
        marker.touch()
        try:
            await wait_until(lambda: find_log_problem(cluster, "data_directory hangs"))
            node.process.send_signal(signal.SIGTERM)
            await wait_until(find_process_problem)
        finally:
            marker.unlink()


@pytest.mark.parametrize("call_kind", ["syncs", "writes"])
async def test_site_saves_while_a_data_disk_hangs_and_the_node_resumes(tmp_path, call_kind):
    """With only its syncs blocked, a node stayed `ready`, and the saves of its files never ended."""
    async with open_dev(sites=2, nodes=3) as cluster:
        node, healthy, _ = cluster.sites[0]
        await restart_with_hung_disk_library(cluster, node, tmp_path)
        workspaces = [tmp_path / f"workspace{index}" for index in range(16)]

        async def run_command(*arguments, cwd=tmp_path):
            return await run_cli(healthy.client, *arguments, cwd=cwd, HOME=str(tmp_path))

        async def save_files(index, seed):
            rng, size = Random(f"{index} {seed}"), 5 * MIB if index % 2 else 1000
            for file_index in range(4 if index < 4 else 1):
                (workspaces[index] / str(file_index)).write_bytes(rng.randbytes(size))
            await run_command("save", "-m", "edit", cwd=workspaces[index])

        async def find_status_problem():
            reports = (await run_command("cluster", "status"))["nodes"]
            names = [report["name"] for report in reports if not report.get("status")]
            return None if names == [node.name] else f"the unreachable nodes are {names}"

        for index, workspace in enumerate(workspaces):
            await run_command("clone", f"game/{index}/", workspace)
            await save_files(index, seed=0)
        marker = Path(f"{node.data_directory}.{call_kind}")
        marker.touch()
        try:
            saves = gather_results(save_files(index, seed=1) for index in range(len(workspaces)))
            await asyncio.wait_for(saves, 2 * REQUEST_TIMEOUT_S)
            await wait_until(find_status_problem)
            await wait_until(lambda: find_log_problem(cluster, "data_directory hangs"))
        finally:
            marker.unlink()

        await cluster.wait_until_converged()
        await run_cli(node.client, "clone", "game/", tmp_path / "clone", HOME=str(tmp_path))
        for index, workspace in enumerate(workspaces):
            assert (tmp_path / f"clone/{index}/0").read_bytes() == (workspace / "0").read_bytes()


@pytest.mark.parametrize("is_moved", [False, True])
async def test_node_exits_once_its_data_directory_is_gone(is_moved):
    async with open_dev(sites=2) as cluster:
        node = cluster.nodes[0]
        version = await node.client.save_file("game/level", b"level")
        directory = Path(node.data_directory)
        if is_moved:
            directory.rename(f"{directory}.moved")
        else:
            (directory / "LOCK").unlink()

        async def find_process_problem():
            return "the node is still running" if node.process.is_running() else None

        await wait_until(find_process_problem)
        assert not await find_log_problem(cluster, "was unmounted, emptied or replaced")
        cluster.restart_nodes([node])
        await cluster.wait_until_converged()
        await node.client.check_version(version)
