"""`restore` of a directory into which a deleted file has returned."""

import pytest

from operations import open_dev, run_cli
from shelves.helpers import TEXT, clone_workspace


@pytest.mark.parametrize("is_path_reused", [False, True])
@pytest.mark.parametrize("release_prefix", ["game/release", "other/release"])
async def test_restore_keeps_a_file_that_was_deleted_elsewhere_and_picked(
    tmp_path, release_prefix, is_path_reused
):
    async with open_dev() as cluster:
        client = cluster.nodes[0].client
        await client.save_file("game/main/a", TEXT)
        await client.save_file("game/main/e/kept", b"kept")
        await run_cli(client, "branch", "create", "game/main", release_prefix)
        main = await clone_workspace(client, tmp_path / "main", prefix="game/main")
        release = await clone_workspace(client, tmp_path / "release", prefix=release_prefix)
        # A copy is another file, which the restore removes.
        await main.run_command("cp", "a", "e/copy")
        await main.save_files({})
        await main.run_command("rm", "a")
        await main.save_files({})
        await release.run_command("mv", "a", "e/a")
        await release.save_files({"e/a": TEXT + b"edit\n"})
        await release.run_command("rm", "e/a")
        (deletion_id,) = (await release.save_files({}))["changes"]
        await release.run_command("undo", deletion_id)
        (addition_id,) = (await release.save_files({"e/new": b"new"}))["changes"]
        await main.run_command("cherry-pick", release_prefix, addition_id)
        other_files = {"a": b"another file"} if is_path_reused else {}
        await main.save_files(other_files)

        await main.run_command("restore", "e", "--change", "2")
        assert main.read_files() == {"e/a": TEXT, "e/kept": b"kept"} | other_files
        await main.save_files({})
