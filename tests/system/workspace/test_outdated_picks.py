"""`undo` and `cherry-pick` in a workspace that needs a sync."""

from operations import open_dev, run_cli
from shelves.helpers import TEXT, clone_workspace, edit_line, join_project


async def test_outdated_file_with_the_starting_content_is_refused(tmp_path):
    async with open_dev() as cluster:
        admin = cluster.nodes[0].client
        ann = await join_project(cluster.nodes[0], tmp_path, "ann")
        await ann.save_files({"main/a": TEXT})
        await run_cli(admin, "branch", "create", "game/main", "game/next")
        await ann.run_command("sync")
        fixed = edit_line(TEXT, 3, b"fix")
        await ann.save_files({"main/a": fixed})
        number = str((await run_cli(admin, "changes", "game/main"))["changes"][0]["number"])
        cases = [("main", fixed, ["undo"]), ("next", TEXT, ["cherry-pick", "game/main"])]
        for branch, text, command in cases:
            workspace = await clone_workspace(admin, tmp_path / branch, prefix=f"game/{branch}")
            await ann.save_files({f"{branch}/a": edit_line(text, 20, b"newer")})
            refusal = await workspace.run_command(*command, number, expected_status=1)
            assert "sync" in refusal["message"] and workspace.read_files() == {"a": text}
            await workspace.run_command("sync")
            await workspace.run_command(*command, number)
            expected = edit_line(fixed if branch == "next" else TEXT, 20, b"newer")
            assert workspace.read_files() == {"a": expected}
