"""A denial and the branches that are older than the branch through which it arrives."""

import pytest

from operations import create_user, open_dev, run_cli
from shelves.helpers import clone_workspace


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="mappings have no numbers")
async def test_later_branch_into_a_source_denies_nothing_in_its_older_branch():
    async with open_dev() as cluster:
        admin = cluster.nodes[0].client
        for path in ("game/main/code", "game/vendor/sdk/secret"):
            await admin.save_file(path, b"1")
        await run_cli(admin, "branch", "create", "game/main", "game/release")
        await admin.save_file("game/release/sdk/stub", b"own")
        await run_cli(admin, "access", "deny", "user:ada", "game/vendor/sdk")
        await run_cli(admin, "branch", "create", "game/vendor/sdk", "game/main/sdk")
        ada = await create_user(admin, read=["game/"])
        assert (await ada.send_request("GET", "/v1/files/game/release/sdk/stub")).status == 200


async def test_merge_of_a_later_branch_into_an_older_one_discloses_nothing(tmp_path):
    async with open_dev() as cluster:
        admin = cluster.nodes[0].client
        for path in ("game/main/code", "game/vendor/sdk/secret"):
            await admin.save_file(path, b"1")
        await run_cli(admin, "branch", "create", "game/main", "game/release")
        await run_cli(admin, "access", "deny", "user:ada", "game/vendor/sdk")
        await run_cli(admin, "branch", "create", "game/vendor/sdk", "game/main/sdk")
        release = await clone_workspace(admin, tmp_path / "release", prefix="game/release")
        await release.run_command("merge", "game/main")
        await release.save_files({})
        ada, target = await create_user(admin, read=["game/"]), "/v1/files/game/release/sdk/secret"
        assert [(await user.send_request("GET", target)).status for user in (admin, ada)] == [
            200,
            403,
        ]
