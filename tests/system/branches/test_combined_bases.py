"""`merge` on a base that combines several trees: crossed merges, and merges into a subdirectory."""

import pytest

from operations import open_dev, run_cli
from shelves.helpers import TEXT, clone_workspace, edit_line

ENGINE_FILES = {"Engine/x": b"x", "Engine/y": b"y"}


async def clone_directory(client, tmp_path, prefix):
    return await clone_workspace(client, tmp_path / prefix.replace("/", "-"), prefix=prefix)


async def create_branches(client, tmp_path, files):
    """Return workspaces of game/main and of its branch game/release, which both have files."""
    main = await clone_directory(client, tmp_path, "game/main")
    await main.save_files(files)
    await run_cli(client, "branch", "create", "game/main", "game/release")
    return main, await clone_directory(client, tmp_path, "game/release")


async def merge_branch(workspace, source, *options):
    await workspace.run_command("sync")
    await workspace.run_command("merge", source, *options)
    await workspace.save_files({})


async def move_path(workspace, source, destination):
    await workspace.run_command("mv", source, destination)
    await workspace.save_files({})


async def merge_engine(client, tmp_path, *options):
    """Merge a new branch of game/main/Engine into game/release/Engine, and return its workspace."""
    await run_cli(client, "branch", "create", "game/main/Engine", "game/library")
    engine = await clone_directory(client, tmp_path, "game/release/Engine")
    await merge_branch(engine, "game/library", *options)
    return engine


async def save_state(workspace, files):
    """Make files the only ones beside ENGINE_FILES."""
    for name in workspace.read_files().keys() - ENGINE_FILES.keys() - files.keys():
        await workspace.run_command("rm", name)
    await workspace.save_files(files)


@pytest.mark.parametrize(
    ("original", "main_files", "release_files"),
    [
        ({"a": b"\0old"}, {"a": b"\0main"}, {"a": b"\0release"}),
        ({}, {"a": b"\0main"}, {"a": b"\0release"}),
        ({"a": b"old"}, {"a": b"main"}, {}),
    ],
    ids=["binary", "addition", "deletion"],
)
async def test_an_undo_after_conflicting_bases_conflicts(
    tmp_path, original, main_files, release_files
):
    async with open_dev() as cluster:
        client = cluster.nodes[0].client
        main, release = await create_branches(client, tmp_path, ENGINE_FILES | original)
        await save_state(main, main_files)
        await save_state(release, release_files)
        await main.run_command("merge", "game/release", "--on-conflict", "keep")
        await merge_branch(release, "game/main", "--on-conflict", "keep")
        await main.save_files({})
        await save_state(main, original)
        await release.run_command("merge", "game/main", expected_status=3)
        assert release.read_files() == ENGINE_FILES | release_files


async def test_a_rename_back_after_conflicting_bases_conflicts(tmp_path):
    async with open_dev() as cluster:
        main, release = await create_branches(cluster.nodes[0].client, tmp_path, {"a": TEXT})
        await move_path(main, "a", "b")
        await move_path(release, "a", "c")
        await main.run_command("merge", "game/release", "--on-conflict", "keep")
        await merge_branch(release, "game/main", "--on-conflict", "keep")
        await main.save_files({})
        await move_path(main, "b", "a")
        await release.run_command("merge", "game/main", expected_status=3)
        assert release.read_files() == {"c": TEXT}


@pytest.mark.parametrize("is_reversed", [False, True])
async def test_a_file_that_moved_into_a_merged_subdirectory_stays(tmp_path, is_reversed):
    async with open_dev() as cluster:
        client = cluster.nodes[0].client
        main, release = await create_branches(client, tmp_path, ENGINE_FILES | {"a": TEXT})
        await move_path(main, "a", "Engine/a")
        engine = await merge_engine(client, tmp_path)
        await engine.run_command("rm", "a")
        await engine.save_files({})
        destination, source = (main, "game/release") if is_reversed else (release, "game/main")
        await merge_branch(destination, source)
        assert destination.read_files() == ENGINE_FILES | {"Engine/a": TEXT}


async def test_an_edit_follows_a_move_out_of_a_merged_subdirectory(tmp_path):
    async with open_dev() as cluster:
        client, edited = cluster.nodes[0].client, edit_line(TEXT, 3, b"edit")
        main, release = await create_branches(client, tmp_path, ENGINE_FILES | {"Engine/a": TEXT})
        await move_path(main, "Engine/a", "a")
        await release.save_files({"Engine/a": edited})
        await merge_engine(client, tmp_path, "--on-conflict", "keep")
        await merge_branch(release, "game/main")
        assert release.read_files() == ENGINE_FILES | {"a": edited}


@pytest.mark.parametrize("is_reversed", [False, True])
async def test_a_case_rename_of_a_merged_subdirectory_is_merged(tmp_path, is_reversed):
    async with open_dev() as cluster:
        client = cluster.nodes[0].client
        main, release = await create_branches(client, tmp_path, ENGINE_FILES)
        await run_cli(client, "branch", "create", "game/main/Engine", "game/library")
        library = await clone_directory(client, tmp_path, "game/library")
        await library.save_files({"x": b"edit"})
        engine = await clone_directory(client, tmp_path, "game/main/Engine")
        await merge_branch(engine, "game/library")
        await move_path(release, "Engine", "engine")
        destination, source = (release, "game/main") if is_reversed else (main, "game/release")
        await merge_branch(destination, source)
        assert destination.read_files() == {"engine/x": b"edit", "engine/y": b"y"}
