"""`merge` of the lines of `import git --branch`, against git."""

from pathlib import Path

import pytest

from branches.imports import ImportHistory
from branches.test_random_histories import SEEDS
from operations import create_user, open_dev, run_cli, send_json
from shelves.helpers import clone_workspace

GIT_WEIGHTS = {"commit": 12, "git branch": 3, "git merge": 7}
WEIGHTS = {
    "mirror": GIT_WEIGHTS | {"import": 4, "abandoned merge": 9},
    "mixed": GIT_WEIGHTS | {"import": 3, "abandoned merge": 6, "merge": 1, "save": 1, "branch": 1},
    "migrated": {"save": 8, "branch": 1, "merge": 8},
}


@pytest.mark.parametrize("workload", WEIGHTS)
@pytest.mark.parametrize("seed", SEEDS)
async def test_git_agrees(tmp_path: Path, seed: int, workload: str) -> None:
    async with open_dev() as cluster:
        history = ImportHistory(cluster.nodes[0].client, tmp_path, seed)
        try:
            await history.run_steps(30, GIT_WEIGHTS)
            await history.run_steps(4, {"git branch": 1})
            await history.run_steps(60, WEIGHTS[workload])
        finally:
            print("\n".join(history.log), history.outcomes, sep="\n")
        assert history.outcomes


def commit_file(history: ImportHistory, branch: str) -> None:
    history.run_git("checkout", branch)
    history.add_file(history.repository)
    history.commit_files()


async def import_two_lines(client, directory: Path) -> ImportHistory:
    """Import main and a feature, each with one commit of its own."""
    history = ImportHistory(client, directory, 0)
    history.run_git("branch", "feature")
    for name in ("feature", "main"):
        commit_file(history, name)
    await history.import_lines(["main", "feature"])
    return history


async def list_unmerged_messages(client, source: str, destination: str) -> list[str]:
    reply = await run_cli(client, "changes", source, "--unmerged-into", destination)
    return [change["message"] for change in reply["changes"]]


async def test_commits_that_git_has_merged_are_not_listed_or_merged(tmp_path: Path) -> None:
    async with open_dev() as cluster:
        client = cluster.nodes[0].client
        history = await import_two_lines(client, tmp_path)
        assert await list_unmerged_messages(client, "game/feature", "game/main") == ["commit9"]
        history.run_git("merge", "feature", "-m", "Merge")
        # Later imports extend the record without `--branch`.
        await history.import_lines(["main"])
        assert await list_unmerged_messages(client, "game/feature", "game/main") == []
        assert await list_unmerged_messages(client, "game/main", "game/feature") == ["commit11"]
        report = await history.lines["main"].workspace.run_command("merge", "game/feature")
        assert report["is_up_to_date"]


async def test_merge_refuses_a_commit_whose_parents_are_not_recorded(tmp_path: Path) -> None:
    async with open_dev() as cluster:
        client = cluster.nodes[0].client
        history = await import_two_lines(client, tmp_path)
        # An interrupted import, or one of an earlier release, leaves such a version.
        imported = (await run_cli(client, "heads", "game/feature/file8"))["heads"][0]
        attributes = imported["attributes"] | {"git_commit": "1" * 40}
        entry = {"path": "game/feature/new", "source": "deletion", "attributes": attributes}
        (await send_json(client, "POST", "/v1/changes", entries=[entry])).get_json(201)
        main = history.lines["main"].workspace
        reply = await main.run_command("merge", "game/feature", expected_status=3)
        assert "no import has recorded" in str(reply)


async def test_merge_refuses_a_base_in_a_hidden_line(tmp_path: Path) -> None:
    async with open_dev() as cluster:
        client = cluster.nodes[0].client
        history = await import_two_lines(client, tmp_path)
        await history.run_merge(history.lines["main"], history.lines["feature"], is_saved=True)
        for name in ("main", "feature"):
            await history.run_branch(history.lines[name])
        source, destination = list(history.lines.values())[2:]
        user = await create_user(client, read=[source.prefix], write=[destination.prefix])
        arguments, root = ("merge", source.prefix), destination.workspace.root
        assert "may not read" in str(await run_cli(user, *arguments, cwd=root, expected_status=1))
        await history.run_merge(destination, source, is_saved=True)


async def test_merge_reads_a_graph_of_several_claims(tmp_path: Path) -> None:
    async with open_dev() as cluster:
        history = ImportHistory(cluster.nodes[0].client, tmp_path, 0)
        for _ in range(400):
            history.run_git("commit", "--allow-empty", "-m", "Empty")
        history.run_git("branch", "feature")
        commit_file(history, "feature")
        await history.import_lines(["main", "feature"])
        await history.run_merge(history.lines["main"], history.lines["feature"], is_saved=True)
        assert history.outcomes["clean merges"] == 1


async def test_merge_refuses_a_base_that_no_line_has_imported(tmp_path: Path) -> None:
    async with open_dev() as cluster:
        history = ImportHistory(cluster.nodes[0].client, tmp_path, 0)
        history.run_git("branch", "topic")
        for name in ("topic", "main"):
            commit_file(history, name)
        for name in ("feature", "release"):
            history.run_git("checkout", "-b", name, "main")
            history.run_git("merge", "topic", "-m", f"Merge into {name}")
        await history.import_lines(["main", "feature", "release"])
        await history.run_merge(history.lines["feature"], history.lines["release"], is_saved=True)
        assert history.outcomes == {"refusals": 1}


async def test_merge_refuses_a_branch_of_the_tag_of_a_merged_commit(tmp_path: Path) -> None:
    async with open_dev() as cluster:
        client = cluster.nodes[0].client
        history = await import_two_lines(client, tmp_path)
        history.run_git("merge", "feature", "-m", "Merge")
        history.run_git("tag", "v1", "feature")
        await history.import_lines(["main"])
        await run_cli(client, "branch", "create", "game/main", "game/v1", "--tag", "game/main/v1")
        await history.add_line("v1", "game/v1", "v1")
        await history.run_merge(history.lines["v1"], history.lines["feature"], is_saved=True)
        assert history.outcomes == {"refusals": 1}


async def test_merge_into_a_subdirectory_of_a_line_changes_its_base(tmp_path: Path) -> None:
    async with open_dev() as cluster:
        client = cluster.nodes[0].client
        history = ImportHistory(client, tmp_path, 0)
        history.run_git("branch", "feature")
        history.run_git("checkout", "feature")
        (history.repository / "art").mkdir()
        (history.repository / "art/common").write_text("1")
        history.commit_files()
        history.run_git("checkout", "main")
        history.run_git("merge", "--no-ff", "feature", "-m", "Merge")
        await history.import_lines(["main", "feature"])
        main, feature = (history.lines[name].workspace for name in ("main", "feature"))
        await feature.save_files({"art/undone": b"2"})
        await run_cli(client, "branch", "create", "game/feature/art", "game/art")
        art = await clone_workspace(client, tmp_path / "art", prefix="game/main/art")
        await art.run_command("merge", "game/art")
        await art.save_files({})
        await feature.run_command("rm", "art/common", "art/undone")
        await feature.save_files({"art/new": b"3"})
        await main.run_command("sync")
        await main.run_command("merge", "game/feature")
        assert main.read_files() == feature.read_files()
