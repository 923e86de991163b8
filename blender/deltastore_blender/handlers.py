"""Follows the files that Blender loads and writes."""

import json
import time
from pathlib import Path
from typing import Any

import bpy

from . import actions, jobs, open_file
from .open_file import FileStamp, OpenFile
from .preferences import get_preferences

# Blender recovers an autosave under the name of the working file, which may have changed since. So the
# scenes hold the stamp of the file that they are from, except while the user saves them.
STAMP_PROPERTY = "deltastore_stamp"

load_start_ns = 0
# By location, the versions that the scene derives from in the files that Save As has left.
former_loaded_ids: dict[Path, str | None] = {}
# The open file's name and stamp, and whether the scene had edits, before Blender's latest save.
state_before_save: tuple[str, FileStamp | None, bool] = ("", None, False)


def list_local_scenes() -> list[Any]:
    return [scene for scene in bpy.data.scenes if scene.library is None]


def set_scene_stamps(stamp: FileStamp | None) -> None:
    for scene in list_local_scenes():
        scene[STAMP_PROPERTY] = json.dumps(stamp)


def list_scene_stamps() -> list[FileStamp | None]:
    scenes = list_local_scenes()
    return [json.loads(scene[STAMP_PROPERTY]) for scene in scenes if STAMP_PROPERTY in scene]


def switch_file(file: OpenFile | None) -> None:
    previous, open_file.current = open_file.current, file
    if previous and file and previous.get_location() == file.get_location():
        file.notice = previous.notice
    elif previous:
        jobs.start_job(previous, "Unlocking", actions.close_scene(previous))


def read_loaded_stamp(file: OpenFile) -> FileStamp | None:
    """Return the stamp of the working file that the scene is from, or `None` if that is unknown."""
    if recovered_stamps := list_scene_stamps():
        return recovered_stamps[0]
    if (stamp := file.read_stamp()) is None:
        return None
    stat = file.get_location().stat()
    return stamp if max(stat.st_mtime_ns, stat.st_ctime_ns) <= load_start_ns else None


@bpy.app.handlers.persistent
def record_load_start(*_: Any) -> None:
    global load_start_ns
    load_start_ns = time.time_ns()


@bpy.app.handlers.persistent
def follow_loaded_file(*_: Any) -> None:
    file = open_file.locate_file(bpy.data.filepath)
    if open_file.old_version and open_file.old_version[0] == Path(bpy.data.filepath):
        file = None
    former_loaded_ids.clear()
    switch_file(file)
    if file:
        file.stamp, file.has_unwritten_edits = read_loaded_stamp(file), bool(list_scene_stamps())
        set_scene_stamps(file.stamp)
        jobs.start_job(file, "Opening", actions.identify_scene(file))
    # A render farm neither locks nor needs the cluster.
    if file and not bpy.app.background:
        jobs.start_job(file, "Opening", actions.open_scene(file, get_preferences().locks_on_open))


@bpy.app.handlers.persistent
def restore_scene_stamps(*_: Any) -> None:
    if file := open_file.current:
        set_scene_stamps(file.stamp)


@bpy.app.handlers.persistent
def prepare_save(*_: Any) -> None:
    global state_before_save
    filepath = bpy.data.filepath
    state_before_save = (filepath, open_file.read_stamp(Path(filepath)), bpy.data.is_dirty)
    for scene in list_local_scenes():
        scene.pop(STAMP_PROPERTY, None)
    # No handler runs after a save that fails.
    bpy.app.timers.register(restore_scene_stamps)


@bpy.app.handlers.persistent
def follow_written_file(*_: Any) -> None:
    file, current = open_file.locate_file(bpy.data.filepath), open_file.current
    filepath, stamp, was_dirty = state_before_save
    is_copy = (filepath, stamp) == (bpy.data.filepath, open_file.read_stamp(Path(filepath)))
    if is_copy:
        if current:
            current.has_unwritten_edits |= was_dirty
        restore_scene_stamps()
        return
    if file and current and file.get_location() == current.get_location():
        file = current
        # Another session may have saved it as a library.
        file.loaded_id = file.read_recorded_id() or file.loaded_id
    else:
        if current:
            former_loaded_ids[current.get_location()] = current.loaded_id
        if file:
            file.loaded_id = former_loaded_ids.get(file.get_location())
        switch_file(file)
    if file:
        file.stamp, file.has_unwritten_edits = file.read_stamp(), False
        set_scene_stamps(file.stamp)
        file.write_record()
    if file and not bpy.app.background:
        jobs.start_job(file, "Refreshing", actions.refresh_status(file))


def list_handlers() -> list[tuple[list[Any], Any]]:
    handlers = bpy.app.handlers
    return [
        (handlers.load_pre, record_load_start),
        (handlers.load_post, follow_loaded_file),
        (handlers.undo_post, restore_scene_stamps),
        (handlers.redo_post, restore_scene_stamps),
        (handlers.save_pre, prepare_save),
        (handlers.save_post, follow_written_file),
    ]


def follow_open_file() -> None:
    """Adopt a file that was open before the add-on was enabled. Its version is unknown."""
    if open_file.current is None and (file := open_file.locate_file(bpy.data.filepath)):
        switch_file(file)
        restore_scene_stamps()
        jobs.start_job(file, "Refreshing", actions.refresh_status(file))


def add_handlers() -> None:
    for handlers, handler in list_handlers():
        handlers.append(handler)
    # `bpy.data` is not available while an add-on is registered.
    bpy.app.timers.register(follow_open_file)


def remove_handlers() -> None:
    for handlers, handler in list_handlers():
        handlers.remove(handler)
    switch_file(None)
