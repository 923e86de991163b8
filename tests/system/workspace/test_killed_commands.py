"""The repetition of a workspace command that was killed at a system call."""

import asyncio
import os
import signal

import pytest

from cluster import find_binary
from operations import open_dev, run_cli, save_change


async def clone_files(client, workspace, texts):
    for path, text in texts.items():
        await client.save_file(f"game/{path}", text.encode())
    await run_cli(client, "clone", "game", workspace)


async def run_until_killed(client, workspace, path, system_call, *arguments):
    """Run a command in workspace, and kill it at its first system_call on path."""
    wrapper = ["strace", "-f", "-P", workspace / path, "-e", f"inject={system_call}:signal=KILL"]
    variables = {"DELTASTORE_URL": client.url, "DELTASTORE_TOKEN": client.token}
    process = await asyncio.create_subprocess_exec(
        *wrapper, find_binary(), *arguments, cwd=workspace, env=os.environ | variables
    )
    assert await process.wait() == -signal.SIGKILL


async def test_killed_undo_of_an_edited_rename_can_be_repeated(tmp_path):
    workspace, change_ids = tmp_path / "workspace", []
    async with open_dev() as cluster:
        client = cluster.nodes[0].client
        await clone_files(client, workspace, {"a": "1\n2\n3\n", "sub/b": "1\n2\n3\n"})
        await run_cli(client, "mv", "a", "moved", cwd=workspace)
        for text in ("one\n2\n3\n", "one\n2\nthree\n"):
            for path in ("moved", "sub/b"):
                (workspace / path).write_text(text)
            change_ids += (await run_cli(client, "save", "-m", "edit", cwd=workspace))["changes"]
        await run_until_killed(client, workspace, "sub", "renameat2", "undo", change_ids[0])
        assert (workspace / "a").read_text() == "1\n2\nthree\n"
        await run_cli(client, "undo", change_ids[0], cwd=workspace)
    assert [(workspace / path).read_text() for path in ("a", "sub/b")] == ["1\n2\nthree\n"] * 2
    assert not (workspace / "moved").exists()


async def test_clone_that_is_killed_while_files_have_two_names_keeps_later_edits(tmp_path):
    workspace, files = tmp_path / "workspace", {f"many/{n}": b"%d" % n for n in range(300)}
    async with open_dev() as cluster:
        client = cluster.nodes[0].client
        await clone_files(client, workspace, {"first": ""})
        await save_change(client, {f"game/{path}": content for path, content in files.items()})
        wrapper = ["strace", "-f", "-e", "trace=linkat", "-e", "inject=linkat:delay_exit=60s"]
        variables = {"DELTASTORE_URL": client.url, "DELTASTORE_TOKEN": client.token}
        process = await asyncio.create_subprocess_exec(
            *(*wrapper, find_binary(), "sync"),
            cwd=workspace,
            env=os.environ | variables,
            start_new_session=True,
        )
        while not (edited := next(workspace.glob("many/*"), None)):
            assert process.returncode is None
            await asyncio.sleep(0.05)
        os.killpg(process.pid, signal.SIGKILL)
        await process.wait()
        assert edited.stat().st_nlink == 2
        edited.write_bytes(b"edit")
        await run_cli(client, "sync", cwd=workspace)
        report = await run_cli(client, "save", "-m", "edit", "--trust-parents", cwd=workspace)
    edited_path = f"many/{edited.name}"
    assert [file["path"] for file in report["files"]] == [edited_path]
    for path, content in (files | {edited_path: b"edit"}).items():
        assert ((workspace / path).read_bytes(), (workspace / path).stat().st_nlink) == (content, 1)


@pytest.mark.parametrize("cause", ["directory", "rename"])
async def test_repetition_of_a_killed_save_names_its_conflict(tmp_path, cause):
    workspace, other = tmp_path / "workspace", tmp_path / "other"
    async with open_dev() as cluster:
        client, arguments = cluster.nodes[0].client, ("save", "-m", "edit")
        await clone_files(client, workspace, {".deltastorelockable": "*.blend", "rename": "1"})
        if cause == "directory":
            await client.save_file("game/directory/a", b"content")
            (workspace / "directory").write_text("file")
        else:
            await run_cli(client, "clone", "game", other)
            for root in (workspace, other):
                await run_cli(client, "mv", "rename", root.name, cwd=root)
            await run_cli(client, *arguments, cwd=other)
        (workspace / "new.blend").write_text("scene")
        await run_until_killed(client, workspace, "new.blend", "/chmod", *arguments)
        report = await run_cli(client, *arguments, cwd=workspace, expected_status=3)
        assert [conflict["path"] for conflict in report["conflicts"]] == [cause]
