"""Runs inside Blender, as Ann. Bob uses the command line. Each `yield` waits for the add-on's jobs."""

import json
import os
import re
import subprocess
import sys
import traceback
from pathlib import Path
from unittest import mock

import bpy

DEPOT, SCENARIO = sys.argv[-2:]
ROOT = Path.cwd()
# Neither the command line nor `--loaded` may interpret this name.
NAME = "-castle=é 1.blend"
SCENE = ROOT / "ann" / NAME

bpy.ops.preferences.addon_install(filepath=str(ROOT / "addon.zip"))
bpy.ops.preferences.addon_enable(module="deltastore_blender")
addon = sys.modules["deltastore_blender"]
preferences = addon.preferences.get_preferences()
preferences.program = os.environ["DELTASTORE_BIN"]
operators = bpy.ops.deltastore


def run_cli(user, *arguments, expected_status=0):
    token = os.environ["COLLEAGUE_TOKEN" if user == "bob" else "DELTASTORE_TOKEN"]
    (ROOT / user).mkdir(exist_ok=True)
    result = subprocess.run(
        [os.environ["DELTASTORE_BIN"], "--json", *arguments],
        cwd=ROOT / user,
        env=os.environ | {"DELTASTORE_TOKEN": token},
        capture_output=True,
        check=False,
    )
    assert result.returncode == expected_status, (arguments, result)
    return json.loads(result.stdout)


def get_file():
    return addon.open_file.current


def check_state(expected):
    actual = addon.panel.describe_state(get_file())[0]
    assert actual == expected, (actual, get_file())


def list_heads():
    return run_cli("ann", "heads", f"{DEPOT}/{NAME}")["heads"]


def list_holders():
    return [lock["user"] for lock in run_cli("ann", "locks")["locks"]]


def get_height():
    return bpy.data.objects["Cube"].location.z


def set_height(height):
    bpy.data.objects["Cube"].location.z = height
    with bpy.context.temp_override(window=bpy.context.window_manager.windows[0]):
        bpy.ops.ed.undo_push(message="Move")


def open_scene(path=SCENE):
    bpy.ops.wm.open_mainfile(filepath=str(path), load_ui=False)


def save_as_colleague(height):
    run_cli("bob", "edit", "--accept-update", "--", NAME)
    edit_with_other_program(ROOT / "bob" / NAME, height)
    return run_cli("bob", "save", "-m", f"Height {height}")["files"][0]["id"]


def edit_with_other_program(path, height):
    edit = f"import bpy; bpy.data.objects['Cube'].location.z = {height}; bpy.ops.wm.save_mainfile()"
    command = [bpy.app.binary_path, "--background", "--factory-startup", path]
    subprocess.run([*command, "--python-expr", edit], check=True, capture_output=True)


def create_project():
    """Save the first version through the add-on, with a texture at a relative path."""
    run_cli("ann", "init", DEPOT, "--template", "blender")
    run_cli("ann", "save", "-m", "Add the patterns")
    (ROOT / "ann/notes.txt").write_text("Not used by the scene")
    image = bpy.data.images.new("wall", 4, 4)
    image.filepath_raw, image.use_fake_user = str(ROOT / "ann/wall.png"), True
    image.save()
    bpy.ops.wm.save_as_mainfile(filepath=str(SCENE))
    bpy.ops.file.make_paths_relative()
    yield
    check_state("No version yet")
    operators.save(message='--force "$HOME"')
    yield
    assert [head["message"] for head in list_heads()] == ['--force "$HOME"'], get_file()
    assert [file["path"] for file in run_cli("ann", "status")["files"]] == ["notes.txt"]
    run_cli("bob", "clone", DEPOT, ".")


def work_under_locks():
    save_as_colleague(1)
    open_scene()
    yield
    check_state("Locked by you")
    assert (get_height(), list_holders()) == (1, ["ann"])
    set_height(2)
    bpy.ops.wm.save_mainfile()
    yield
    operators.unlock()
    yield
    assert "stays locked" in get_file().notice
    operators.save(message="Raise the cube")
    yield
    assert ([head["message"] for head in list_heads()], list_holders()) == (
        ["Raise the cube"],
        ["ann"],
    )
    bpy.ops.wm.read_homefile(load_ui=False)
    yield
    assert (get_file(), list_holders()) == (None, [])

    run_cli("bob", "edit", "--accept-update", "--", NAME)
    open_scene()
    yield
    check_state("Locked by bob")
    content = SCENE.read_bytes()
    operators.save(message="Pass the lock")
    yield
    assert (get_file().notice, SCENE.read_bytes()) == ("bob has locked this file.", content)
    save_as_colleague(3)
    operators.sync()
    yield
    assert get_height() == 3
    check_state("Locked by you")

    preferences.program = "absent"
    operators.refresh()
    yield
    assert "Cannot run 'absent'" in get_file().notice
    preferences.program = os.environ["DELTASTORE_BIN"]


def save_stale_scenes():
    preferences.locks_on_open = False
    for height, step in enumerate(("no sync", "sync", "write and reopen"), start=1):
        open_scene()
        yield
        loaded_id, colleague_id = list_heads()[0]["id"], save_as_colleague(height)
        set_height(-height)
        if step != "no sync":
            operators.sync()
            yield
            assert get_height() == -height
            check_state("The file has changed: reload it")
        if step == "write and reopen":
            SCENE.chmod(0o644)
            bpy.ops.wm.save_mainfile()
            open_scene()
            yield
        operators.save(message="Lower the cube", keeps_lock=False)
        yield
        parents = [head["parents"] for head in list_heads()]
        assert parents == [[loaded_id]] * 2, (step, parents, loaded_id)
        check_state("Conflict: keep one of the versions")
        operators.resolve(version_id=colleague_id)
        yield
        assert (len(list_heads()), get_height()) == (1, height), get_file()
    # For `recover_session`.
    set_height(9)


def recover_session():
    preferences.locks_on_open = False
    loaded_id = list_heads()[0]["id"]
    save_as_colleague(4)
    run_cli("ann", "sync")
    bpy.ops.wm.recover_last_session()
    yield
    assert (get_height(), bpy.data.filepath) == (9, str(SCENE))
    operators.save(message="Raise the cube", keeps_lock=False)
    yield
    assert [head["parents"] for head in list_heads()] == [[loaded_id]] * 2, get_file()
    assert b"deltastore_stamp" not in SCENE.read_bytes()


def quit_with_edit():
    open_scene()
    yield
    set_height(9)
    yield


def keep_recovered_scene():
    loaded_id = list_heads()[0]["id"]
    save_as_colleague(4)
    for opens_working_file in (False, True):
        if opens_working_file:
            open_scene()
            yield
            set_height(5)
            operators.save(message="Raise the cube")
            yield
        bpy.ops.wm.recover_last_session()
        yield
        operators.sync()
        yield
        assert (get_height(), get_file().loaded_id) == (9, loaded_id), get_file()

    get_file().get_record_path().rename(ROOT / "record.json")
    bpy.ops.wm.recover_last_session()
    yield
    content = SCENE.read_bytes()
    operators.save(message="Save an unknown version")
    yield
    assert "unknown which version" in get_file().notice and SCENE.read_bytes() == content
    (ROOT / "record.json").replace(get_file().get_record_path())

    bpy.ops.wm.recover_last_session()
    yield
    operators.save(message="Save the recovered scene")
    yield
    parents = {head["message"]: head["parents"] for head in list_heads()}
    assert len(parents) == 2 and parents["Save the recovered scene"] == [loaded_id], parents


def save_copy():
    set_height(9)
    edit_with_other_program(SCENE, 4)
    content = SCENE.read_bytes()
    bpy.ops.wm.save_as_mainfile(filepath=str(ROOT / "copy.blend"), copy=True)
    yield
    check_state("The file has changed: reload it")
    operators.save(message="Save over it")
    yield
    assert "another program" in get_file().notice and SCENE.read_bytes() == content
    operators.sync()
    yield
    assert get_height() == 9
    operators.revert()
    yield


def quit_with_written_edit():
    open_scene()
    yield
    set_height(9)
    bpy.ops.wm.save_mainfile()
    yield


def save_in_second_session():
    assert list_holders() == ["ann"]
    open_scene()
    yield
    operators.save(message="Raise the cube")
    yield
    bpy.ops.wm.read_homefile(load_ui=False)
    yield
    assert list_holders() == []

    open_scene()
    bpy.ops.wm.read_homefile(load_ui=False)
    yield
    assert list_holders() == [], "a scene that was closed before its job ran is locked"

    run_cli("ann", "edit", "--", NAME)
    open_scene()
    yield
    bpy.ops.wm.read_homefile(load_ui=False)
    yield
    assert list_holders() == ["ann"], "a lock of the command line was released"
    run_cli("ann", "edit", "--close", "--", NAME)

    open_scene()
    yield
    set_height(7)
    bpy.ops.wm.save_mainfile()
    bpy.ops.wm.read_homefile(load_ui=False)
    yield
    run_cli("ann", "save", "-m", "Raise the cube again", "--", NAME)
    run_cli("ann", "lock", "--", NAME)
    open_scene()
    yield
    bpy.ops.wm.read_homefile(load_ui=False)
    yield
    assert list_holders() == ["ann"], "a lock that followed the add-on's lock was released"
    run_cli("ann", "edit", "--close", "--", NAME)


def update_unlockable_scene():
    bpy.ops.wm.read_homefile(load_ui=False)
    yield
    run_cli("ann", "rm", ".deltastorelockable")
    run_cli("ann", "save", "-m", "Lock nothing", ".deltastorelockable")
    run_cli("bob", "sync")
    save_as_colleague(1)
    open_scene()
    yield
    assert get_height() == 1
    save_as_colleague(2)
    operators.sync()
    yield
    assert get_height() == 2
    check_state("Open by you")


def use_old_versions():
    first_id = list_heads()[0]["id"]
    second_id = save_as_colleague(1)
    open_scene()
    yield
    assert [version["id"] for version in get_file().versions] == [second_id, first_id]
    operators.open_version(version_id=first_id)
    yield
    assert (get_height(), get_file(), list_holders()) == (0, None, [])
    assert list(bpy.data.images["wall"].size) == [4, 4]
    assert [file["path"] for file in run_cli("ann", "status")["files"]] == ["notes.txt"]
    open_scene()
    yield
    operators.restore(version_id=first_id)
    yield
    assert get_height() == 0
    operators.revert()
    yield
    assert get_height() == 1
    operators.restore(version_id=first_id)
    yield
    operators.save(message="Return to the first version")
    yield
    assert [head["parents"] for head in list_heads()] == [[second_id]], get_file()


def save_textures():
    names = ["skin.1001.png", "skin.1002.png", "fire2_0001.png", "fire2_0002.png", "fire3_0001.png"]
    for name in names:
        (ROOT / "ann" / name).write_bytes((ROOT / "ann/wall.png").read_bytes() + name.encode())
    tiled = bpy.data.images.load(str(ROOT / "ann/skin.1001.png"))
    tiled.source, tiled.use_fake_user = "TILED", True
    tiled.filepath = "//skin.<UDIM>.png"
    sequence = bpy.data.images.load(str(ROOT / "ann/fire2_0001.png"))
    sequence.source, sequence.use_fake_user = "SEQUENCE", True
    bpy.data.images["wall"].pixels[0] = 0.5
    operators.save(message="Paint the wall")
    yield
    assert "the image wall first" in get_file().notice and not list_heads()[0]["parents"]
    (ROOT / "ann/wall.png").chmod(0o644)
    bpy.data.images["wall"].save()
    operators.save(message="Paint the wall")
    yield
    assert get_file().notice == "Saved 6 files at two sites.", get_file()
    unsaved_paths = [file["path"] for file in run_cli("ann", "status")["files"]]
    assert unsaved_paths == ["fire3_0001.png", "notes.txt"]
    assert len(run_cli("ann", "log", "wall.png")["versions"]) == 2


def sync_below_edited_scene():
    """Bring a colleague's version, and return the id of the version that the scene is from."""
    operators.unlock()
    yield
    loaded_id = list_heads()[0]["id"]
    save_as_colleague(1)
    run_cli("ann", "sync")
    set_height(-1)
    SCENE.chmod(0o644)
    return loaded_id


def save_stale_library():
    loaded_id = yield from sync_below_edited_scene()
    bpy.ops.wm.save_mainfile()
    yield
    bpy.ops.wm.read_homefile(use_empty=True, load_ui=False)
    with bpy.data.libraries.load(str(SCENE), link=True) as (_, linked):
        linked.objects = ["Cube"]
    bpy.context.scene.collection.objects.link(linked.objects[0])
    bpy.ops.wm.save_as_mainfile(filepath=str(ROOT / "ann/level.blend"))
    yield
    yield from save_from_version(loaded_id)


def save_from_version(loaded_id):
    """The bytes may also show the stale edit, so the command must name the version."""
    with mock.patch("subprocess.run", wraps=subprocess.run) as run:
        operators.save(message="Lower the cube", keeps_lock=False)
        yield
    assert any(f"--loaded={NAME}={loaded_id}" in call.args[0] for call in run.call_args_list)
    assert [head["parents"] for head in list_heads()] == [[loaded_id]] * 2, get_file()


def save_as_backup_and_back():
    loaded_id = yield from sync_below_edited_scene()
    for path in (ROOT / "backup.blend", SCENE):
        bpy.ops.wm.save_as_mainfile(filepath=str(path))
        yield
    yield from save_from_version(loaded_id)


def save_after_terminal():
    set_height(1)
    bpy.ops.wm.save_mainfile()
    yield
    saved_id = run_cli("ann", "save", "-m", "Raise the cube", "--", NAME)["files"][0]["id"]
    set_height(2)
    operators.save(message="Raise it further", keeps_lock=False)
    yield
    assert [head["parents"] for head in list_heads()] == [[saved_id]], get_file()


def save_as_library(level):
    """Run Save Version of `level`, as if it linked the open scene."""
    with (
        mock.patch.object(addon.actions, "write_scene"),
        mock.patch.object(addon.actions.used_files, "compile_used_paths") as compile_paths,
    ):
        compile_paths.return_value = [re.compile(re.escape(NAME))]
        addon.jobs.start_job(level, "Saving", addon.actions.save_scene(level, "Link", True, True))
        yield


def save_library_after_terminal():
    set_height(1)
    bpy.ops.wm.save_mainfile()
    yield
    saved_id = run_cli("ann", "save", "-m", "Raise the cube", "--", NAME)["files"][0]["id"]
    set_height(2)
    bpy.ops.wm.save_mainfile()
    yield
    yield from save_as_library(addon.open_file.OpenFile(ROOT / "ann", "notes.txt"))
    assert [head["parents"] for head in list_heads()] == [[saved_id]], list_heads()


def save_library_twice():
    """Another window links the scene, and saves it after each write of this one."""
    level = addon.open_file.OpenFile(ROOT / "ann", "notes.txt")
    for height in (1, 2):
        set_height(height)
        bpy.ops.wm.save_mainfile()
        yield
        yield from save_as_library(level)
        assert len(run_cli("ann", "log", "--", NAME)["versions"]) == 1 + height, level
        assert len(list_heads()) == 1, level
    operators.unlock()
    run_cli("ann", "edit", "--close", "notes.txt")
    yield


def quit_after_save():
    open_scene()
    yield
    set_height(1)
    operators.save(message="Raise the cube")
    yield


def save_recovered_session():
    bpy.ops.wm.recover_last_session()
    yield
    set_height(2)
    operators.save(message="Raise it further", keeps_lock=False)
    yield
    assert len(list_heads()) == 1, get_file()


def keep_restored_work():
    first_id = list_heads()[0]["id"]
    set_height(1)
    operators.save(message="Raise the cube")
    yield
    run_cli("ann", "restore", f"--version={first_id}", "--", NAME)
    content = SCENE.read_bytes()
    check_state("The file has changed: reload it")
    operators.save(message="Save over it")
    yield
    assert "another program" in get_file().notice and SCENE.read_bytes() == content
    operators.revert()
    yield


def keep_newer_texture():
    bpy.data.images["wall"].pixels[0] = 0.5
    texture = ROOT / "ann/wall.png"
    run_cli("ann", "edit", "wall.png")
    content = texture.read_bytes() + b"of another program"
    texture.write_bytes(content)
    operators.save(message="Paint the wall")
    yield
    assert texture.read_bytes() == content, "the painted image has replaced a newer file"
    run_cli("ann", "revert", "wall.png")
    run_cli("ann", "edit", "--close", "wall.png")


def run_scenario():
    if not SCENE.exists():
        yield from create_project()
    yield from globals()[SCENARIO]()


steps = run_scenario()


def run_next_step():
    try:
        if addon.jobs.get_running_label() is None:
            # A closed sidebar would not be drawn.
            areas = bpy.context.window_manager.windows[0].screen.areas
            space = next(area for area in areas if area.type == "VIEW_3D").spaces.active
            if not space.show_region_ui:
                space.show_region_ui, space.shading.type = True, "WIREFRAME"
                space.overlay.show_overlays = space.show_gizmo = False
            next(steps)
        return 0.05
    except StopIteration:
        print("The scenario has passed", flush=True)
    except Exception:  # noqa: BLE001
        traceback.print_exc()
    bpy.ops.wm.quit_blender()
    return None


# The sidebar opens at the tab "Item", and no function selects another.
for panel in addon.panel.CLASSES:
    bpy.utils.unregister_class(panel)
    panel.bl_category = "Item"
    bpy.utils.register_class(panel)
bpy.context.preferences.view.show_splash = False
bpy.context.preferences.system.viewport_aa = "OFF"
bpy.app.timers.register(run_next_step, persistent=True)
