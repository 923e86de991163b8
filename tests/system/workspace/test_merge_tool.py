"""`resolve --tool` on a file that also has a conflict of paths."""

import pytest

from operations import open_dev
from shelves.helpers import TEXT, clone_workspace, edit_line


@pytest.mark.parametrize("is_blocked", [True, False])
async def test_the_tool_decides_overlaps_beside_a_conflict_of_paths(tmp_path, is_blocked):
    async with open_dev() as cluster:
        admin = cluster.nodes[0].client
        main = await clone_workspace(admin, tmp_path / "main", prefix="game/main")
        await main.save_files({"a": TEXT})
        await main.run_command("branch", "create", "game/main", "game/dev")
        dev = await clone_workspace(admin, tmp_path / "dev", prefix="game/dev")
        await dev.run_command("mv", "a", "b")
        await dev.save_files({"b": edit_line(TEXT, 2, b"theirs")})
        path = "a" if is_blocked else "c"
        if is_blocked:
            main.write_files({"b": b"another file"})
        else:
            await main.run_command("mv", "a", path)
        await main.save_files({path: edit_line(TEXT, 2, b"ours")})
        await main.run_command("merge", "game/dev", expected_status=3)
        await main.run_command("resolve", path, expected_status=3)
        await main.run_command("resolve", path, "--tool", 'cp "$REMOTE" "$MERGED"')
        await main.run_command("save", "-m", "Merge")
        assert main.read_files()[path] == edit_line(TEXT, 2, b"theirs")


@pytest.mark.parametrize("path", ["b", "A", "directory/a"])
@pytest.mark.parametrize("options", [("--tool", 'cp "$REMOTE" "$MERGED"'), ("--take", "theirs")])
async def test_a_conflict_follows_the_move_of_its_file(tmp_path, path, options):
    async with open_dev() as cluster:
        admin = cluster.nodes[0].client
        main = await clone_workspace(admin, tmp_path / "main", prefix="game/main")
        await main.save_files({"a": TEXT})
        await main.run_command("branch", "create", "game/main", "game/dev")
        dev = await clone_workspace(admin, tmp_path / "dev", prefix="game/dev")
        await dev.save_files({"a": edit_line(TEXT, 2, b"theirs")})
        await main.save_files({"a": edit_line(TEXT, 2, b"ours")})
        await main.run_command("merge", "game/dev", expected_status=3)
        await main.run_command("mv", "a", path)
        [conflict] = (await main.run_command("status"))["merge"]["conflicts"]
        assert conflict["path"].lower() == path.lower()
        await main.run_command("resolve", path, *options)
        await main.run_command("save", "-m", "Merge")
        assert main.read_files() == {path: edit_line(TEXT, 2, b"theirs")}


async def test_a_reused_path_does_not_name_the_conflict_of_the_moved_file(tmp_path):
    async with open_dev() as cluster:
        admin = cluster.nodes[0].client
        main = await clone_workspace(admin, tmp_path / "main", prefix="game/main")
        await main.save_files({"a": TEXT, "c": b"other"})
        await main.run_command("branch", "create", "game/main", "game/dev")
        dev = await clone_workspace(admin, tmp_path / "dev", prefix="game/dev")
        await dev.save_files({"a": edit_line(TEXT, 2, b"theirs")})
        await main.save_files({"a": edit_line(TEXT, 2, b"ours")})
        await main.run_command("merge", "game/dev", expected_status=3)
        await main.run_command("mv", "a", "b")
        await main.run_command("mv", "c", "a")
        files = main.read_files()
        await main.run_command("resolve", "a", "--take", "theirs", expected_status=1)
        assert main.read_files() == files
        await main.run_command("resolve", "b", "--take", "theirs")
        await main.run_command("save", "-m", "Merge")
        assert main.read_files() == {"a": b"other", "b": edit_line(TEXT, 2, b"theirs")}
