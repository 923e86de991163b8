"""`cluster upgrade`. A copy of the binary with appended bytes stands for the next release."""

import asyncio
import os
import shutil
import signal
from contextlib import asynccontextmanager
from pathlib import Path

import pytest

from cluster import find_binary, gather_results, wait_for_states, wait_until
from operations import open_dev, run_cli, send_json


@pytest.fixture(autouse=True)
def set_client_variables(monkeypatch):
    # A busy machine may need more than the default for the restart of nine nodes.
    monkeypatch.setenv("DELTASTORE_RETRY_TIMEOUT_S", "120")


async def run_upgrade(admin, *arguments, expected_status=0):
    """Use only the node of admin, whose view of the others find_silent_node has checked."""
    options = {"expected_status": expected_status, "DELTASTORE_DISCOVER_NODES": "false"}
    return await run_cli(admin, "cluster", "upgrade", *arguments, **options)


@asynccontextmanager
async def open_installed_cluster(directory, **size):
    """Run each node from a link of its own, which install_binary replaces."""
    shutil.copy(find_binary(), directory / "next")
    with (directory / "next").open("ab") as file:
        file.write(b"next")
    async with open_dev("--wan-rtt-ms", "20", **size) as cluster:
        cluster.kill_nodes(cluster.nodes)
        for node in cluster.nodes:
            node.command[0] = str(directory / node.name)
            os.symlink(find_binary(), node.command[0])
        cluster.restart_nodes(cluster.nodes)
        await cluster.wait_until_converged()
        await wait_until(lambda: find_silent_node(cluster.nodes[0].client, cluster.nodes))
        yield cluster
    (directory / "next").unlink()


def install_binary(nodes, path):
    for node in nodes:
        os.unlink(node.command[0])
        os.symlink(path, node.command[0])


def list_upgraded_names(nodes):
    return [n.name for n in nodes if (n.process.directory / "exe").readlink().name == "next"]


async def find_silent_node(admin, nodes):
    reports = (await admin.send_request("GET", "/v1/cluster")).get_json()["nodes"]
    silent_names = {report["name"] for report in reports if report["status"] is None}
    return next(
        (f"node={node.name} is silent" for node in nodes if node.name in silent_names), None
    )


async def test_no_command_fails_during_an_upgrade(tmp_path):
    async with open_installed_cluster(tmp_path, sites=3, nodes=3) as cluster:
        admin, names = cluster.nodes[0].client, [node.name for node in cluster.nodes]
        saved_contents, is_upgraded = {}, asyncio.Event()

        async def save_and_sync(index, client):
            directory = tmp_path / f"workspace{index}"
            await run_cli(client, "clone", "game", directory)
            remaining_count = 2
            while remaining_count > 0:
                remaining_count -= is_upgraded.is_set()
                name = f"{index}-{len(saved_contents)}"
                saved_contents[name] = os.urandom(1000 << (4 * index))
                (directory / name).write_bytes(saved_contents[name])
                await run_cli(client, "save", "-m", name, cwd=directory)
                await run_cli(client, "sync", cwd=directory)

        async def upgrade_cluster():
            while len(saved_contents) < 6:
                await asyncio.sleep(0.01)
            document = await run_upgrade(admin)
            assert document["nodes"] == list_upgraded_names(cluster.nodes) == names
            is_upgraded.set()

        await admin.save_file("game/first", b"")
        await cluster.wait_until_converged()
        assert (await run_upgrade(admin))["nodes"] == []
        install_binary(cluster.nodes, tmp_path / "next")
        assert (await run_upgrade(admin, "--dry-run"))["nodes"] == names
        assert list_upgraded_names(cluster.nodes) == []
        loads = [save_and_sync(index, site[1].client) for index, site in enumerate(cluster.sites)]
        await gather_results([upgrade_cluster(), *loads])
        await cluster.wait_until_converged()
        for name, content in saved_contents.items():
            assert (await admin.read_file(f"game/{name}")).body == content
        assert (await run_upgrade(admin))["nodes"] == []


async def test_down_node_must_be_skipped_and_returns_upgraded(tmp_path):
    async with open_installed_cluster(tmp_path, nodes=3) as cluster:
        *running_nodes, down_node = cluster.nodes
        admin = running_nodes[0].client
        install_binary(cluster.nodes, tmp_path / "next")
        cluster.kill_nodes([down_node])
        error = await run_upgrade(admin, expected_status=1)
        assert f"node={down_node.name}: " in error["message"] and "--skip" in error["message"]
        arguments = ["--wait", "120", "--skip", down_node.name]
        error = await run_upgrade(admin, *arguments, "b1", expected_status=1)
        assert "node=b1 is up" in error["message"]
        await run_upgrade(admin, *arguments, "z9", expected_status=2)
        install_binary(running_nodes[-1:], find_binary())
        cluster.kill_nodes(running_nodes[-1:])
        error = await run_upgrade(admin, *arguments, "b2", expected_status=1)
        assert "majority" in error["message"] and "site=b" in error["message"]
        cluster.restart_nodes(running_nodes[-1:])
        await cluster.wait_until_ready(running_nodes)
        await wait_until(lambda: find_silent_node(admin, running_nodes))
        install_binary(running_nodes, tmp_path / "next")
        assert list_upgraded_names(running_nodes) == []

        document = await run_upgrade(admin, *arguments)
        assert (
            document["nodes"] == list_upgraded_names(running_nodes) and len(document["nodes"]) == 5
        )
        version = await admin.save_file("game/level", b"1")
        cluster.restart_nodes([down_node])
        await cluster.wait_until_converged()
        await down_node.client.check_version(version)
        await wait_until(lambda: find_silent_node(admin, cluster.nodes))

        # A node that has restarted itself does so again, and still stops on SIGTERM.
        install_binary(cluster.nodes, find_binary())
        assert len((await run_upgrade(admin))["nodes"]) == 6
        assert list_upgraded_names(cluster.nodes) == []
        assert wait_for_states(cluster.signal_nodes(cluster.nodes, signal.SIGTERM), set()) == []


async def test_bad_installation_restarts_no_node(tmp_path):
    async with open_installed_cluster(tmp_path) as cluster:
        (first, second), admin = cluster.nodes, cluster.nodes[0].client
        install_binary([first], tmp_path / "next")
        (tmp_path / "unexecutable").write_bytes(b"\x7fELF")
        for path, expected in [
            (tmp_path / "absent", "No such file"),
            (tmp_path / "unexecutable", "Permission denied"),
            (shutil.which("true"), "is no deltastore"),
        ]:
            install_binary([second], path)
            error = await run_upgrade(admin, expected_status=1)
            assert "node=b1: " in error["message"] and expected in error["message"]
        install_binary([second], tmp_path / "next")
        config_path = Path(second.command[-1])
        key_path = config_path.with_name("node.key")
        key = key_path.read_bytes()
        shutil.copy(Path(first.command[-1]).with_name("node.key"), key_path)
        error = await run_upgrade(admin, expected_status=1)
        assert "node=b1: " in error["message"] and "key_file" in error["message"]
        key_path.write_bytes(key)
        config_path.write_text("unknown_setting = 1\n" + config_path.read_text())
        error = await run_upgrade(admin, expected_status=1)
        assert "unknown_setting" in error["message"]
        assert list_upgraded_names(cluster.nodes) == []

        # A request for the running binary is a repetition, and changes nothing.
        reports = (await admin.send_request("GET", "/v1/binaries")).get_json()["nodes"]
        nodes = {"a1": reports[0]["binaries"]["running"]["hash"]}
        assert (await send_json(admin, "POST", "/v1/restart", nodes=nodes)).status == 204
        await admin.save_file("game/level", b"1")
        assert list_upgraded_names(cluster.nodes) == []


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a command retries for 15 s")
async def test_save_outlasts_a_long_start_of_the_next_release(tmp_path, monkeypatch):
    script, gate = tmp_path / "slow", tmp_path / "gate"
    script.write_text(
        "#!/bin/sh\n"
        f'case "$*" in *--check*) ;; *) while [ -e {gate} ]; do sleep 0.1; done; esac\n'
        f'exec {tmp_path / "next"} "$@"\n'
    )
    script.chmod(0o755)
    gate.touch()

    async def find_problem():
        paths = [(node.process.directory / "exe").resolve() for node in cluster.nodes]
        return None if set(paths) == {Path("/bin/sh").resolve()} else f"the nodes run {paths}"

    async with open_installed_cluster(tmp_path) as cluster:
        admin, workspace = cluster.nodes[0].client, tmp_path / "workspace"
        await run_cli(admin, "clone", "game", workspace)
        (workspace / "level").write_bytes(b"1")
        install_binary(cluster.nodes, script)
        upgrade = asyncio.create_task(run_upgrade(admin, expected_status=None))
        await wait_until(find_problem)
        monkeypatch.delenv("DELTASTORE_RETRY_TIMEOUT_S")
        save = asyncio.create_task(run_cli(admin, "save", "-m", "level", cwd=workspace))
        await asyncio.wait([save], timeout=90)
        gate.unlink()
        await upgrade
        await save
