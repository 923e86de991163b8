"""The jobs of the add-on. See `jobs` for their form."""

import os
from collections.abc import Generator

import bpy

from . import open_file, used_files
from .commands import CommandError, Json, Result
from .jobs import Steps
from .open_file import OpenFile

HISTORY_LENGTH = 20


def reload_scene(file: OpenFile, discards_edits: bool = False) -> None:
    """The user may have opened another file or edited this one while the commands ran."""
    if file is not open_file.current:
        return
    if not file.get_location().exists():
        raise CommandError("The file was moved or deleted. This scene is only in memory now.")
    has_edits = bpy.data.is_dirty or any(image.is_dirty for image in bpy.data.images)
    if (has_edits or file.has_unwritten_edits) and not discards_edits:
        file.notice = "Files have changed. The scene was not reloaded, because it has edits."
    else:
        bpy.ops.wm.open_mainfile(filepath=str(file.get_location()), load_ui=False)


def identify_scene(file: OpenFile) -> Steps:
    """Find the version that the scene derives from."""
    file.status = (yield ["status", "--", file.path]).document
    if file.stamp is not None:
        is_base = file.read_stamp() == file.stamp and file.status.get("files") == []
        file.loaded_id = file.get_base_id() if is_base else file.read_recorded_id()
    if file.loaded_id:
        file.write_record()


def refresh_status(file: OpenFile) -> Steps:
    file.status = (yield ["status", "--remote", "--", file.path]).get_report()
    if file.get_base_id():
        log = yield ["log", f"--limit={HISTORY_LENGTH}", "--", file.path]
        file.versions = log.get_report()["versions"]


def mark_file(file: OpenFile) -> Generator[list[str], Result, Json]:
    if not file.is_marked():
        file.set_mark_ownership(True)
    result = yield ["edit", "--accept-update", "--", file.path]
    if result.document.get("updated"):
        # The scene is no newer than the version that was replaced.
        file.loaded_id = file.loaded_id or file.get_base_id()
    yield from refresh_status(file)
    if result.document.get("error") == "locked" and file.list_other_locks():
        raise CommandError(f"{file.list_other_locks()[0]['user']} has locked this file.")
    return result.get_report()


def update_marked_file(file: OpenFile) -> Generator[list[str], Result, int]:
    """Mark the file, and bring it up to date unless it has changes. Return how many were updated."""
    count = len((yield from mark_file(file))["updated"])
    is_outdated = bool(file.versions) and file.versions[0]["id"] != file.get_base_id()
    if is_outdated and not (file.status["locked"] or file.status["files"] or file.is_pinned()):
        # `edit` updates only a lockable file, and `sync` only one without a mark.
        yield ["edit", "--close", "--", file.path]
        result = yield ["sync", "--", file.path]
        yield from mark_file(file)
        count += len(result.get_report()["files"])
    return count


def lock_file(file: OpenFile) -> Steps:
    if (yield from update_marked_file(file)):
        reload_scene(file)


def open_scene(file: OpenFile, locks: bool) -> Steps:
    """Lock the file, unless it is new or pinned, or someone else has it."""
    yield from refresh_status(file)
    if file.owns_mark() or file.inherits_mark():
        file.set_mark_ownership(file.is_marked())
    is_taken = any(not lock["shared"] for lock in file.list_other_locks())
    if locks and file.get_base_id() and not (is_taken or file.is_pinned() or file.status["open"]):
        yield from lock_file(file)


def close_scene(file: OpenFile) -> Steps:
    """An earlier job may still take the lock, so the ownership is read when this one runs."""
    if file.owns_mark():
        yield ["edit", "--close", "--", file.path]
        # A file with changes stays locked, until a later session has saved them.
        file.status = (yield ["status", "--", file.path]).get_report()
        file.end_mark_ownership()


def unlock_file(file: OpenFile) -> Steps:
    result = yield ["edit", "--close", "--", file.path]
    yield from refresh_status(file)
    result.get_report()
    if file.status["locked"]:
        raise CommandError("The file stays locked until its changes are saved or discarded.")


def check_overwrite(file: OpenFile) -> Steps:
    """Fail if another program has put work into the file that the scene lacks and no version has."""
    if file.has_other_writer() and (yield ["status", "--", file.path]).get_report()["files"]:
        raise CommandError(
            "Nothing was saved, because another program has changed the file. "
            "Open it again, or write this scene over it with Ctrl+S."
        )


def adopt_saved_version(file: OpenFile) -> Steps:
    """Follow a `deltastore save` of the working file as this scene has written it."""
    status = (yield ["status", "--", file.path]).get_report()
    if status["files"] == [] and file.stamp is not None and not file.has_other_writer():
        file.loaded_id = next(iter(status.get("versions", {}).values()), file.loaded_id)
        file.write_record()


def check_origin(file: OpenFile) -> None:
    """Fail if the scene may precede the working file, and no version is known to conflict from."""
    may_be_older = file.has_other_writer() or (file.has_unwritten_edits and file.stamp is None)
    if may_be_older and file.get_base_id() and not file.loaded_id:
        raise CommandError(
            "Nothing was saved, because it is unknown which version this scene is from. "
            "Keep it with Save As, or press Ctrl+S first to let it replace the latest version."
        )


def write_scene(file: OpenFile) -> None:
    if file is not open_file.current:
        raise CommandError(f"{file.path} was closed before it was saved.")
    bpy.ops.wm.save_mainfile()


def save_scene(file: OpenFile, message: str, keeps_lock: bool, includes_used: bool) -> Steps:
    patterns = used_files.compile_used_paths(file) if includes_used else []
    if includes_used:
        used_files.check_paintings()
    yield from check_overwrite(file)
    yield from adopt_saved_version(file)
    if file.get_base_id() and not file.status.get("open"):
        yield from mark_file(file)
    check_origin(file)
    write_scene(file)
    paths = [file.path]
    if patterns:
        for change in (yield ["status"]).get_report()["files"]:
            path = os.path.normcase(change["path"])
            if change["kind"] != "deleted" and any(used.fullmatch(path) for used in patterns):
                paths.append(change["path"])
    options = [f"--message={message}", *(["--keep-open"] if keeps_lock else [])]
    # Another session may have written a library from an older version.
    files = {path.casefold(): open_file.read_written_file(file.root, path) for path in paths[1:]}
    files[file.path.casefold()] = file
    options += [f"--loaded={f.path}={f.loaded_id}" for f in files.values() if f.loaded_id]
    result = yield ["save", "--save-stale", *options, "--", *paths]
    for saved in result.document.get("files", []):
        written = files.get(saved["path"].casefold())
        if written and (written is file or written.loaded_id):
            written.loaded_id = saved["id"]
            written.write_record()
    if not result.get_report()["changes"]:
        result.check_success()
    count = len(result.document["files"])
    file.notice = f"Saved {count} file{'' if count == 1 else 's'} at two sites."
    for conflict in result.document["conflicts"]:
        file.notice += f"\n{conflict['path']} now has a conflict."
    yield from refresh_status(file)


def sync_workspace(file: OpenFile) -> Steps:
    result = yield ["sync"]
    report = result.get_report()
    count = len(report["files"])
    yield from refresh_status(file)
    # `sync` leaves a marked file alone.
    if file.status["open"] and file.status["outdated"] and not file.status["files"]:
        count += yield from update_marked_file(file)
    file.notice = f"Updated {count} file{'' if count == 1 else 's'}."
    for entry in report["conflicts"] + report["unsaved"]:
        file.notice += f"\n{entry['path']} has a conflict, and was not updated."
    if count or file.is_replaced():
        reload_scene(file)


def replace_file(file: OpenFile, arguments: list[str]) -> Steps:
    """Run a command that replaces the working file at the user's request, and load the result."""
    result = yield [*arguments, "--", file.path]
    yield from refresh_status(file)
    result.check_success()
    if file is open_file.current:
        file.stamp, file.loaded_id = file.read_stamp(), file.get_base_id()
        file.write_record()
    reload_scene(file, discards_edits=True)


def open_version(file: OpenFile, version_id: str) -> Steps:
    """Open a version from a temporary file beside the working file, so that relative paths hold."""
    location = file.get_location()
    copy = location.with_stem(f"{location.stem} (version {version_id[:8]})")
    if copy.exists():
        raise CommandError(f"{copy.name} exists already. Open or rename that file.")
    try:
        # An old version may have another path.
        paths = {version["id"]: version["path"] for version in file.versions}
        path = paths.get(version_id, file.status["prefix"] + file.path)
        (yield ["get", f"--version={version_id}", f"--output={copy}", "--", path]).check_success()
        if file is open_file.current:
            open_file.old_version = (copy, location)
            bpy.ops.wm.open_mainfile(filepath=str(copy), load_ui=False)
    finally:
        copy.unlink(missing_ok=True)
