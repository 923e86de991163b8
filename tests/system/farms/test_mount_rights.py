"""A mount whose token gains or loses rights."""

import os
from random import Random

from farms.mounts import check_errno, create_workspace, open_mount, save_workspace, write_files
from operations import MIB, create_user, run_cli


async def test_update_follows_a_denial_that_begins_and_ends(fresh_cluster, tmp_path):
    admin, root = fresh_cluster.nodes[0].client, tmp_path / "mount"
    files = {"code/main.c": b"1", "vendor/sdk/sdk.h": b"1", "vendor/zlib.h": b"1"}
    workspace = await create_workspace(admin, "game", tmp_path / "workspace", files)
    await save_workspace(admin, workspace)
    reader = await create_user(admin, "ci", read=["game"])
    async with open_mount(reader, "game", root) as mount:
        assert (root / "vendor/sdk/sdk.h").read_bytes() == b"1"
        first_time_ns = (root / "vendor/zlib.h").stat().st_mtime_ns
        denial = await run_cli(admin, "access", "deny", "ci", "game/vendor/sdk")
        write_files(workspace, {"vendor/sdk/sdk.h": b"2"})
        await save_workspace(admin, workspace)
        await mount.update_tree()
        assert os.listdir(root / "vendor") == ["zlib.h"]

        await run_cli(admin, "access", "remove", denial["id"])
        await mount.update_tree()
        assert (root / "vendor/sdk/sdk.h").read_bytes() == b"2"
        assert (root / "vendor/sdk/sdk.h").stat().st_mtime_ns > first_time_ns
        assert (root / "vendor/zlib.h").stat().st_mtime_ns == first_time_ns


async def test_listing_under_a_new_denial_warns_and_the_next_update_repairs_it(
    fresh_cluster, tmp_path
):
    admin, root = fresh_cluster.nodes[0].client, tmp_path / "mount"
    for name in ("console", "pc"):
        await admin.save_file(f"game/plugins/{name}/plugin.c", b"1")
    reader = await create_user(admin, "ci", read=["game"])
    async with open_mount(reader, "game", root) as mount:
        denial = await run_cli(admin, "access", "deny", "ci", "game/plugins/console")
        assert os.listdir(root / "plugins") == ["pc"]
        assert "the rest is absent" in mount.read_log()
        await run_cli(admin, "access", "remove", denial["id"])
        await mount.update_tree()
        assert sorted(os.listdir(root / "plugins")) == ["console", "pc"]


async def test_revoked_token_reads_no_cached_file_whose_mode_an_update_changed(
    fresh_cluster, tmp_path
):
    admin, root = fresh_cluster.nodes[0].client, tmp_path / "mount"
    files = {"tool": Random(1).randbytes(3 * MIB)}
    workspace = await create_workspace(admin, "game", tmp_path / "workspace", files)
    await save_workspace(admin, workspace)
    (workspace / "tool").chmod(0o755)
    await save_workspace(admin, workspace)
    settings = {"DELTASTORE_CACHE_DIR": str(tmp_path / "cache")}
    await run_cli(admin, "clone", "game", tmp_path / "clone", **settings)
    reader = await create_user(admin, "ci", read=["game"])
    async with open_mount(reader, "game", root, "--change", "1", **settings) as mount:
        await mount.update_tree("--change", "2")
        await run_cli(admin, "token", "revoke", reader.token)
        check_errno((root / "tool").read_bytes)
