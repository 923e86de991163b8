"""`merge` and `switch` after a kill, and merges that race."""

import pytest

from operations import open_dev, run_cli, send_json
from workspace.test_killed_commands import run_until_killed

PATHS = ("a", "sub/b", "z")


def read_texts(workspace):
    return [(workspace / path).read_text() for path in PATHS]


async def prepare_branches(client, tmp_path):
    """Return a workspace of game/dash, all of whose files game/main has changed since."""
    main, dash = tmp_path / "main", tmp_path / "dash"
    for path in PATHS:
        await client.save_file(f"game/main/{path}", b"old")
    await run_cli(client, "branch", "create", "game/main", "game/dash")
    for root in (main, dash):
        await run_cli(client, "clone", f"game/{root.name}", root)
    for path in PATHS:
        (main / path).write_text("new")
    await run_cli(client, "save", "-m", "edit", cwd=main)
    return dash


async def test_a_killed_merge_is_not_saved_and_can_be_repeated(tmp_path):
    async with open_dev() as cluster:
        client = cluster.nodes[0].client
        dash = await prepare_branches(client, tmp_path)
        await run_until_killed(client, dash, "sub", "renameat2", "merge", "game/main")
        assert read_texts(dash)[1] == "old"
        await run_cli(client, "save", "-m", "merge", cwd=dash, expected_status=3)
        await run_cli(client, "merge", "game/main", cwd=dash)
        await run_until_killed(client, dash, "sub", "renameat2", "merge", "--abort")
        await run_cli(client, "save", "-m", "merge", cwd=dash, expected_status=3)
        await run_cli(client, "merge", "--abort", cwd=dash)
        assert read_texts(dash) == ["old"] * 3
        await run_cli(client, "merge", "game/main", cwd=dash)
        report = await run_cli(client, "save", "-m", "merge", cwd=dash)
        assert (report["merged_branch"], read_texts(dash)) == ("game/main/", ["new"] * 3)


@pytest.mark.parametrize(("prefix", "expected"), [("game/main", "new"), ("game/dash", "old")])
async def test_a_killed_switch_goes_on_or_back(tmp_path, prefix, expected):
    async with open_dev() as cluster:
        client = cluster.nodes[0].client
        dash = await prepare_branches(client, tmp_path)
        await run_until_killed(client, dash, "sub", "renameat2", "switch", "game/main")
        error = await run_cli(client, "save", "-m", "mixed", cwd=dash, expected_status=3)
        assert "deltastore switch game/main" in error["message"]
        (dash / "a").write_text("edited since")
        await run_cli(client, "switch", prefix, cwd=dash, expected_status=3)
        (dash / "a").rename(tmp_path / "a")
        await run_cli(client, "switch", prefix, cwd=dash)
        assert read_texts(dash) == [expected] * 3
        for path in PATHS:
            (dash / path).write_text("saved")
        await run_cli(client, "save", "-m", "edit", cwd=dash)
        assert [len(await client.get_heads(f"{prefix}/{path}")) for path in PATHS] == [1] * 3


async def test_a_merge_that_loses_a_race_is_offered_again(tmp_path):
    async with open_dev() as cluster:
        client = cluster.nodes[0].client
        dash, main = await prepare_branches(client, tmp_path), tmp_path / "main"
        await run_cli(client, "merge", "game/main", cwd=dash)
        await run_cli(client, "undo", "5", cwd=main)
        for root in (main, dash):
            await run_cli(client, "save", "-m", "step", cwd=root)
        # The change and its reversal leave no difference, so this merge has passed its check at 6.
        merge = {"source": "game/main", "number": 6, "destination": "game/dash"}
        entries = [{"path": "game/dash/unused", "source": "deletion"}]
        merge |= {"destination_number": 6}
        (await send_json(client, "POST", "/v1/changes", entries=entries, merge=merge)).get_json(201)
        await run_cli(client, "merge", "game/main", cwd=dash)
        assert read_texts(dash) == ["old"] * 3


async def test_a_refused_repetition_leaves_a_merge_with_a_moved_file_pending(tmp_path):
    async with open_dev() as cluster:
        client = cluster.nodes[0].client
        dash = await prepare_branches(client, tmp_path)
        await run_cli(client, "merge", "game/main", cwd=dash)
        await run_cli(client, "mv", "a", "moved", cwd=dash)
        (dash / "moved").write_text("new and edited")
        await run_cli(client, "revert", "z", cwd=dash)
        await run_cli(client, "merge", "game/main", cwd=dash, expected_status=3)
        await run_cli(client, "resolve", "z", cwd=dash)
        report = await run_cli(client, "save", "-m", "merge", cwd=dash)
        assert report["merged_branch"] == "game/main/"
        assert (dash / "moved").read_text() == "new and edited"
