"""`deltastore mount` shows what `clone` writes, and builds run on it."""

import errno
import mmap
import os
import re
import shutil
import stat
import tempfile
from contextlib import contextmanager
from pathlib import Path
from random import Random

import pytest

from cluster import find_binary
from farms.mounts import (
    check_errno,
    create_workspace,
    describe_tree,
    drop_cached_pages,
    mount_file_system,
    open_mount,
    run_program,
    save_workspace,
    write_files,
)
from operations import MIB, create_user, run_cli, save_change

NOBODY_ID = 65534


async def clone_tree(client, prefix, directory, *arguments):
    await run_cli(client, "clone", prefix, directory, *arguments)
    return describe_tree(directory)


async def test_each_tree_equals_its_clone_and_only_changed_files_get_new_times(cluster, tmp_path):
    admin, rng = cluster.nodes[0].client, Random(1)
    sizes = [0, 1, 4096, 65537, MIB, MIB + 1, 5 * MIB + 3]
    files = {f"sizes/{size}": rng.randbytes(size) for size in sizes}
    files |= {f"many/{index}.txt": b"%d" % index for index in range(300)}
    names = ["a/b/c/d/e/f/Deep", "a/b/kept", "École/é x", "removed/x/y", "file", "case", "mode"]
    files |= {name: name.encode() for name in names} | {"run": b"#!/bin/sh\necho ran\n"}
    workspace = await create_workspace(admin, "equal/main", tmp_path / "workspace", files)
    (workspace / "run").chmod(0o755)
    (workspace / "empty/directory").mkdir(parents=True)
    (workspace / "link").symlink_to("a/b")
    await save_workspace(admin, workspace)
    await run_cli(admin, "tag", "create", "equal/1.0", cwd=workspace)
    shutil.rmtree(workspace / "removed")
    for name in ("file", "link"):
        (workspace / name).unlink()
    (workspace / "link").symlink_to("absent")
    (workspace / "case").rename(workspace / "Case")
    (workspace / "mode").chmod(0o755)
    large_name = f"sizes/{sizes[-1]}"
    edits = {"a/b/c/d/e/f/Deep": b"edited", "file/new": b"new", "many/7.txt": b"8"}
    write_files(workspace, edits | {large_name: b"edit" + files[large_name]})
    await save_workspace(admin, workspace)
    trees = [
        await clone_tree(admin, "equal/main", tmp_path / number, "--change", number)
        for number in "12"
    ]
    assert {"empty/directory", "link"} <= trees[0].keys()

    root = tmp_path / "mount"
    async with open_mount(admin, "Equal/main", root, "--change", "1") as mount:

        def read_times():
            names = (name for name, (_, value) in describe_tree(root).items() if value)
            return {name: (root / name).lstat().st_mtime_ns for name in names}

        assert mount.document == {"directory": str(root), "number": 1, "tag": None}
        assert describe_tree(root) == trees[0]
        assert run_program(root / "run") == "ran\n"
        assert not (root / "Case").exists()
        check_errno(lambda: (root / "file").write_text(""), errno.EROFS)
        for arguments, index in ((), 1), (("--tag", "equal/1.0"), 0), (("--change", "2"), 1):
            old_times = read_times()
            await mount.update_tree(*arguments)
            assert describe_tree(root) == trees[index]
            for name, time_ns in read_times().items():
                is_changed = trees[0].get(name) != trees[1].get(name)
                assert (
                    time_ns > max(old_times.values()) if is_changed else time_ns == old_times[name]
                )
        assert (await mount.update_tree())["changed_file_count"] == 0
        refusal = await mount.update_tree("--change", "99", expected_status=1)
        assert refusal["error"] == "not_found" and describe_tree(root) == trees[1]
        assert "ERROR" not in mount.read_log()
    async with open_mount(admin, "equal/main/a", root, "--tag", "equal/1.0"):
        assert describe_tree(root) == describe_tree(tmp_path / "1/a")
    await run_cli(admin, "branch", "create", "equal/main", "equal/release", "--change", "1")
    async with open_mount(admin, "equal/release", root):
        assert describe_tree(root) == trees[0]


async def test_lockable_files_and_mixed_spellings_equal_their_clone(cluster, tmp_path):
    admin, root = cluster.nodes[0].client, tmp_path / "mount"
    names = ["ART/a.psd", "Art/deep/b.psd", "Art/deep/c.png", "Art/DEEP/a.png", "tie/a", "TIE/b"]
    files = dict.fromkeys(names, b"1") | {"Art/deep/.deltastorelockable": b"*.png\n!b.psd\n"}
    await save_change(admin, {f"mixed/main/{name}": content for name, content in files.items()})
    above = await admin.save_file("mixed/.deltastorelockable", b"*.psd\n")
    await save_change(admin, {f"mixed/main/ART/new/{index}.png": b"2" for index in range(4)})
    await admin.save_file("mixed/main/.deltastorelockable", b"new/\n")
    await admin.save_file("mixed/.deltastorelockable", b"tie\n", [above])
    trees = {
        number: await clone_tree(admin, "mixed/main", tmp_path / number, "--change", number)
        for number in "12345"
    }
    assert {"Art/deep/a.png", "TIE/a"} <= trees["1"].keys() and "ART/deep/b.psd" in trees["3"]
    assert [trees[number]["Art/a.psd"][0] & 0o200 for number in "12"] == [0o200, 0]
    async with open_mount(admin, "mixed/main", root, "--change", "1") as mount:
        for number in "123454321":
            await mount.update_tree("--change", number)
            assert describe_tree(root) == trees[number], number

    # The tag omits the files that decide the spelling of its number.
    await run_cli(admin, "sync", cwd=tmp_path / "5")
    await run_cli(admin, "sync", "--change", "2", "ART/new", cwd=tmp_path / "5")
    await run_cli(admin, "tag", "create", "mixed/1.0", cwd=tmp_path / "5")
    expected = await clone_tree(admin, "mixed/main", tmp_path / "tag", "--tag", "mixed/1.0")
    async with open_mount(admin, "mixed/main", root, "--tag", "mixed/1.0"):
        assert describe_tree(root) == expected and "Art/a.psd" in expected

    # In a branch, inherited and stored files each have one spelling of `new`.
    await run_cli(admin, "branch", "create", "mixed/main", "mixed/release")
    await admin.save_file("mixed/release/ART/NEW/+.png", b"3")
    reader = await create_user(admin, read=["mixed/main/art/new/", "mixed/main/tie/"])
    for client, prefix in (
        (admin, "mixed/release"),
        (admin, "mixed"),
        (reader, "mixed/main/art/new"),
    ):
        expected = await clone_tree(client, prefix, tmp_path / prefix.replace("/", "-"))
        async with open_mount(client, prefix, root):
            assert describe_tree(root) == expected, prefix


async def test_large_tree_from_shared_subtrees_equals_its_clone(cluster, tmp_path):
    admin, root = cluster.nodes[0].client, tmp_path / "mount"
    names = [f"{index // 100}/{index // 20 % 5}/{index % 20}.psd" for index in range(4500)]
    files = {f"shared/main/{name}": name.encode() for name in names}
    files |= {f"shared/main/{index}/3/.deltastorelockable": b"1*\n" for index in range(45)}
    versions, items = {}, list(files.items())
    for part in (items[:4000], items[4000:]):
        versions |= {version["path"]: version for version in await save_change(admin, dict(part))}
    for index in range(0, 45, 5):
        edited = versions[f"shared/main/{index}/1/1.psd"]
        await admin.save_file(edited["path"], b"edited", [edited])
        await admin.save_file(f"shared/main/{index}/new/deep/.deltastorelockable", b"*\n")
    for number in ("2", "20"):
        expected = await clone_tree(admin, "shared/main", tmp_path / number, "--change", number)
        async with open_mount(admin, "shared/main", root, "--change", "10") as mount:
            assert len(describe_tree(root)) > len(names)
            await mount.update_tree("--change", number)
            assert describe_tree(root) == expected
        async with open_mount(admin, "shared/main", root, "--change", number):
            assert describe_tree(root) == expected


async def test_invalid_lockable_file_has_the_same_effect_as_in_a_clone(cluster, tmp_path):
    admin, root = cluster.nodes[0].client, tmp_path / "mount"
    files = {".deltastorelockable": b"*.psd\n", "a.psd": b"1", "b/.deltastorelockable": b"\xff\n"}
    files |= {"b/a.psd": b"2", "b/a.txt": b"3"}
    await save_change(admin, {f"invalid/{name}": content for name, content in files.items()})
    expected = await clone_tree(admin, "invalid", tmp_path / "clone")
    read_only = [name for name in files if not (tmp_path / "clone" / name).stat().st_mode & 0o200]
    assert read_only == ["a.psd", "b/a.psd"]
    async with open_mount(admin, "invalid", root):
        assert describe_tree(root) == expected


@pytest.mark.parametrize("options", [(), ("--passthrough",)])
async def test_open_files_and_directories_stay_right_across_an_update(cluster, tmp_path, options):
    admin, rng, prefix = cluster.nodes[0].client, Random(2), f"open{len(options)}/main"
    old, new = ({"small": rng.randbytes(9), "large": rng.randbytes(2 * MIB)} for _ in range(2))
    kept = {f"many/{index}": b"" for index in range(1000, 2000)}
    files = old | kept | {"unlisted/edited": b"old", "unlisted/kept": b"kept"}
    workspace = await create_workspace(admin, prefix, tmp_path / "workspace", files)
    await save_workspace(admin, workspace)
    write_files(workspace, new | {"many/0": b"", "many/1": b"", "unlisted/edited": b"new"})
    await save_workspace(admin, workspace)

    root = tmp_path / "mount"
    async with open_mount(admin, prefix, root, "--change", "1", *options) as mount:
        with (
            (root / "small").open("rb") as small,
            (root / "large").open("rb") as large,
            mmap.mmap(large.fileno(), 0, prot=mmap.PROT_READ) as mapping,
            os.scandir(root / "many") as entries,
        ):
            names = [next(entries).name]
            mount_time_ns = (root / "small").stat().st_mtime_ns
            assert (await mount.update_tree())["changed_file_count"] == 5
            assert {name: (root / name).read_bytes() for name in new} == new
            assert {"small": small.read(), "large": mapping[:]} == old
            names += (entry.name for entry in entries)
            assert sorted(f"many/{name}" for name in names if len(name) == 4) == sorted(kept)
        assert (root / "unlisted/kept").stat().st_mtime_ns == mount_time_ns
        assert (root / "unlisted/edited").stat().st_mtime_ns > mount_time_ns
        drop_cached_pages(root / "large")
        assert (root / "large").read_bytes() == new["large"]
        with open_overlay(root, tmp_path) as build:
            assert (build / "large").read_bytes() == new["large"]


async def test_an_open_file_outlives_all_files_of_its_directory(cluster, tmp_path):
    admin, root = cluster.nodes[0].client, tmp_path / "mount"
    files = {"directory/file": b"old", "directory/nested/file": b""}
    workspace = await create_workspace(admin, "emptied", tmp_path / "workspace", files)
    await save_workspace(admin, workspace)
    await run_cli(admin, "rm", "directory/file", cwd=workspace)
    await save_workspace(admin, workspace)
    async with open_mount(admin, "emptied", root, "--change", "1") as mount:
        with (root / "directory/file").open("rb") as file:
            await mount.update_tree()
            assert os.listdir(root / "directory") == ["nested"]
            assert file.read() == b"old"
        assert "panicked" not in mount.read_log()


async def test_a_conflict_is_an_io_error_with_a_logged_cause(cluster, tmp_path):
    admin, root = cluster.nodes[0].client, tmp_path / "mount"
    heads = [await admin.save_file("conflict/heads", content) for content in (b"", b"2")]
    for name in ("equal", "equal", "both", "both/nested", ".git/config"):
        await admin.save_file(f"conflict/{name}", b"same")
    async with open_mount(admin, "conflict", root) as mount:
        assert sorted(os.listdir(root)) == ["both", "equal", "heads"]
        assert (root / "equal").read_bytes() == b"same"
        for name in ("heads", "both", "both/nested"):
            check_errno((root / name).read_bytes)
        assert "has unmerged heads" in mount.read_log()
        assert "both a file and a directory" in mount.read_log()
        await admin.save_file("conflict/heads", b"merged", heads)
        await mount.update_tree()
        assert (root / "heads").read_bytes() == b"merged"


async def test_refusals_name_their_cause_and_mount_nothing(cluster, tmp_path):
    admin, root = cluster.nodes[0].client, tmp_path / "mount"
    await save_change(admin, {"refuse/main/a/file": b"a", "refuse/main/b/file": b"b"})
    await run_cli(admin, "tag", "create", "refuse/a", "--prefix", "refuse/main/a/")
    write_files(tmp_path, {"used/file": b""})
    stranger = await create_user(admin, read=["other/"])
    partial_reader = await create_user(admin, read=["refuse/main/a/"])
    for client, arguments, status, cause in [
        (admin, ("refuse/absent", root), 1, "has no files"),
        (admin, ("refuse/main", root, "--change", "9"), 1, "9"),
        (admin, ("refuse/main", root, "--tag", "refuse/absent"), 1, "refuse/absent"),
        (admin, ("refuse/main", root, "--tag", "refuse/a"), 3, "refuse/main/a"),
        (admin, ("refuse/main", tmp_path / "used"), 1, "is not empty"),
        (admin, ("--update", tmp_path), 1, "is not the top of a deltastore mount"),
        (stranger, ("refuse/main", root), 1, "refuse/main"),
    ]:
        refusal = await run_cli(client, "mount", *arguments, expected_status=status)
        assert cause in refusal["message"] and not root.exists()
    async with open_mount(partial_reader, "refuse/main", root) as mount:
        assert os.listdir(root) == ["a"] and "only a part" in mount.read_log()
        refusal = await run_cli(admin, "mount", "refuse/main", root, expected_status=1)
        assert "is already mounted" in refusal["message"]
        run_program("umount", root)
        assert await mount.process.wait() == 0


@pytest.mark.skipif(
    not os.stat("/dev/fuse").st_mode & stat.S_IWOTH,
    reason="only root may open /dev/fuse on this machine; udev gives it mode 666",
)
async def test_an_ordinary_user_mounts_updates_and_replaces_a_killed_mount(cluster):
    admin = cluster.nodes[0].client
    first = await admin.save_file("user/file", b"1" * 2 * MIB)
    await admin.save_file("user/file", b"2", [first])
    as_user = ("setpriv", f"--reuid={NOBODY_ID}", f"--regid={NOBODY_ID}", "--clear-groups")
    with tempfile.TemporaryDirectory() as home:
        os.chown(home, NOBODY_ID, NOBODY_ID)
        launcher, root = (*as_user, shutil.copy(find_binary(), home)), Path(home, "my mount")
        settings = {"launcher": launcher, "HOME": home, "DELTASTORE_CONFIG_DIR": home}
        async with open_mount(admin, "user", root, **settings) as mount:
            mount.process.kill()
            await mount.process.wait()
        async with open_mount(admin, "user", root, "--change", "1", **settings):
            assert run_program(*as_user, "cat", root / "file") == "1" * 2 * MIB
            run_program(*launcher, "mount", "--update", root)
            assert run_program(*as_user, "cat", root / "file") == "2"
            check_errno((root / "file").read_bytes, errno.EACCES)


@contextmanager
def open_overlay(lower, parent):
    for name in ("upper", "work"):
        (parent / name).mkdir(exist_ok=True)
    manual = (Path(__file__).parents[3] / "docs/build/farms.md").read_text()
    [features] = re.findall(r"workdir=work(\S*) build", manual)
    # Some kernels turn this on by default, so the manual's options must turn it off.
    options = f"redirect_dir=on,lowerdir={lower},upperdir={parent}/upper,workdir={parent}/work"
    options += features
    with mount_file_system(parent / "build", "-t", "overlay", "overlay", "-o", options) as build:
        yield build


MAKEFILE = b"""\
program: main.o value.o
\tcc -o $@ $^
%.o: %.c
\tcc -c $<
"""
SCENE_SCRIPT = """
import bpy, sys
image = bpy.data.images.new("sky", 640, 640)
image.generated_type = "COLOR_GRID"
image.filepath_raw, image.file_format = sys.argv[-1] + "/textures/sky.bmp", "BMP"
image.save()
scene = bpy.context.scene
nodes = scene.world.node_tree.nodes
texture = nodes.new("ShaderNodeTexEnvironment")
texture.image = bpy.data.images.load(image.filepath_raw)
scene.world.node_tree.links.new(texture.outputs[0], nodes["Background"].inputs[0])
scene.render.engine, scene.cycles.samples, scene.cycles.use_denoising = "CYCLES", 1, False
scene.render.resolution_x = scene.render.resolution_y = 32
scene.render.filepath, scene.render.image_settings.file_format = "//frames/", "BMP"
bpy.ops.wm.save_as_mainfile(filepath=sys.argv[-1] + "/scene.blend")
bpy.ops.file.make_paths_relative()
bpy.ops.wm.save_mainfile()
"""


async def test_overlay_shows_a_saved_file_in_a_directory_that_a_build_created(cluster, tmp_path):
    admin = cluster.nodes[0].client
    for path in ("main.c", "generated/config.h"):
        await admin.save_file(f"redirects/{path}", b"source")
    async with open_mount(admin, "redirects", tmp_path / "tree", "--change", "1") as mount:
        with open_overlay(mount.directory, tmp_path) as build:
            write_files(build, {"generated/main.o": b"output"})
        await mount.update_tree("--change", "2")
        with open_overlay(mount.directory, tmp_path) as build:
            assert sorted(os.listdir(build / "generated")) == ["config.h", "main.o"]


async def test_make_writes_through_overlayfs_and_rebuilds_only_what_changed(cluster, tmp_path):
    admin = cluster.nodes[0].client
    main = b"int get_value(void);\nint main(void) { return get_value(); }\n"
    await save_change(admin, {"make/Makefile": MAKEFILE, "make/main.c": main})
    parents = []
    for value in (2, 3):
        source = b"int get_value(void) { return %d; }\n" % value
        parents = [await admin.save_file("make/value.c", source, parents)]
    async with open_mount(admin, "make", tmp_path / "mount", "--change", "2") as mount:
        for number, compiled in (
            (2, ["main.c", "value.c"]),
            (3, ["value.c"]),
            (3, []),
            (2, ["value.c"]),
        ):
            await mount.update_tree("--change", str(number))
            with open_overlay(mount.directory, tmp_path) as build:
                words = run_program("make", cwd=build).split()
                assert [word for word in words if word.endswith(".c")] == compiled
                assert "skew" not in words
                run_program(build / "program", expected_status=number)
        with (
            open_overlay(mount.directory, tmp_path) as build,
            (build / "main.c").open("ab") as file,
        ):
            file.write(b"// edit")
        assert (tmp_path / "upper/main.c").read_bytes() == main + b"// edit"
        assert (mount.directory / "main.c").read_bytes() == main


async def test_blender_renders_the_same_frame_through_overlayfs(cluster, tmp_path):
    def run_blender(*arguments):
        options = ("--background", "--factory-startup", "--threads", "2", "--python-exit-code", "1")
        run_program("blender", *options, *arguments)

    admin = cluster.nodes[0].client
    workspace = await create_workspace(admin, "film/main", tmp_path / "workspace", {})
    (workspace / "textures").mkdir()
    run_blender("--python-expr", SCENE_SCRIPT, "--", workspace)
    await save_workspace(admin, workspace)
    run_blender(workspace / "scene.blend", "--render-frame", "1")
    expected = (workspace / "frames/0001.bmp").read_bytes()
    shutil.rmtree(workspace)
    assert len(set(expected)) > 50
    async with open_mount(admin, "film/main", tmp_path / "mount") as mount:
        with open_overlay(mount.directory, tmp_path) as build:
            run_blender(build / "scene.blend", "--render-frame", "1")
    assert (tmp_path / "upper/frames/0001.bmp").read_bytes() == expected
