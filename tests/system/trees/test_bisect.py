"""`scripts/bisect` finds a planted bad commit in an imported history."""

import asyncio
import json
import os
import subprocess
from pathlib import Path

from cluster import find_binary
from operations import open_dev, run_cli

SCRIPT = Path(__file__).parents[3] / "scripts/bisect"
CHECK = "echo >>../steps; test ! -e broken || exit 125; grep -q 60 frame_rate"


def create_repository(directory: Path) -> None:
    """Create 40 commits with a merged side branch. Commit 27 is bad, and 20 to 22 do not build."""

    def run_git(*arguments: str) -> None:
        command = ["git", "-c", "user.name=a", "-c", "user.email=a@example.invalid", *arguments]
        subprocess.run(command, cwd=directory, check=True, capture_output=True)

    directory.mkdir()
    run_git("init", "-b", "main")
    for index in range(40):
        if index == 29:
            run_git("checkout", "-b", "side")
        if index == 32:
            run_git("checkout", "main")
        if index == 33:
            run_git("merge", "side", "-m", "merge")
        (directory / f"file{index}").write_text("content")
        (directory / "frame_rate").write_text("60" if index < 27 else "6")
        (directory / "broken").unlink(missing_ok=True)
        if 20 <= index <= 22:
            (directory / "broken").touch()
        run_git("add", "-A")
        run_git("commit", "-m", f"commit {index}")


async def test_bisect_ignores_an_unfinished_save_in_another_directory(tmp_path: Path) -> None:
    async with open_dev() as cluster:
        client, versions = cluster.nodes[0].client, []
        target = "/v1/files/game/release/a?attribute=operation_part=branch1"
        headers = {"Idempotency-Key": "incomplete:1"}
        (await client.send_request("PUT", target, b"part", headers)).get_json(201)
        (await client.send_request("GET", "/v1/position?prefix=game/")).get_json()
        for content in (b"good", b"good", b"bad", b"bad"):
            versions = [await client.save_file("game/main/result", content, versions)]
        await run_cli(client, "clone", "game/main", tmp_path)
        variables = {"DELTASTORE_URL": client.url, "DELTASTORE_TOKEN": client.token or ""}
        output = await asyncio.to_thread(
            subprocess.check_output,
            [SCRIPT, "2", "5", "grep", "good", "result"],
            cwd=tmp_path,
            env=os.environ | variables | {"DELTASTORE_BIN": find_binary()},
        )
        assert [change["number"] for change in json.loads(output)["changes"]] == [4]


async def test_bisect_finds_the_planted_commit(tmp_path: Path) -> None:
    create_repository(tmp_path / "repository")
    async with open_dev() as cluster:
        client, workspace = cluster.nodes[0].client, tmp_path / "workspace"
        for _ in range(2):
            await run_cli(client, "import", "git", tmp_path / "repository", "game", "--tag=main")
        [tag] = (await run_cli(client, "tag", "list"))["tags"]
        # The merge changes no file, so it has no number.
        assert (tag["number"], tag["difference_count"]) == (40, 0)
        await run_cli(client, "clone", "game", workspace)
        variables = {"DELTASTORE_URL": client.url, "DELTASTORE_TOKEN": client.token or ""}

        def run_script(*options: str) -> subprocess.CompletedProcess[bytes]:
            command = [SCRIPT, *options, "1", "40", "sh", "-c", CHECK]
            environment = os.environ | variables | {"DELTASTORE_BIN": find_binary()}
            return subprocess.run(
                command, cwd=workspace, env=environment, capture_output=True, check=False
            )

        result = await asyncio.to_thread(run_script)
        assert result.returncode == 0, result.stderr
        changes = json.loads(result.stdout)["changes"]
        assert [change["message"].strip() for change in changes] == ["commit 27"]
        assert len((tmp_path / "steps").read_text()) <= 10
        (workspace / "unsaved").write_text("work")
        assert b"unsaved changes" in (await asyncio.to_thread(run_script)).stderr
        assert (workspace / "unsaved").exists()
        await run_cli(client, "sync", cwd=workspace)
        (workspace / ".deltastoreignore").write_text("unsaved\nbroken\nsdk")
        await run_cli(client, "save", "-m", "ignore", cwd=workspace)
        # The second path was saved in the past.
        for old_name, name in [("unsaved", "unsaved"), ("unsaved", "broken")]:
            (workspace / old_name).rename(workspace / name)
            assert b"--clean" in (await asyncio.to_thread(run_script)).stderr
            assert (workspace / name).read_text() == "work"
        (workspace / "broken").unlink()
        (workspace / "sdk").symlink_to(tmp_path / "repository")
        assert b"--clean" in (await asyncio.to_thread(run_script)).stderr
        assert (workspace / "sdk").is_symlink()
        result = await asyncio.to_thread(run_script, "--clean")
        assert json.loads(result.stdout)["changes"] == changes
