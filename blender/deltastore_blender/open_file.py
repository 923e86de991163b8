"""What the add-on knows about the open file, above all the version that the scene derives from."""

import hashlib
import json
from dataclasses import dataclass, field
from pathlib import Path

import bpy

from .commands import Json

# The size and the modification time.
FileStamp = list[int]

# How many earlier states of a file keep their versions, for the scenes that are recovered from them.
EARLIER_STAMP_COUNT_MAX = 200


def read_stamp(location: Path) -> FileStamp | None:
    try:
        stat = location.stat()
    except OSError:
        return None
    return [stat.st_size, stat.st_mtime_ns]


@dataclass
class OpenFile:
    root: Path
    # Relative to `root`, with slashes.
    path: str
    # `None` if it is unknown. `save` then uses its own evidence of a stale edit.
    loaded_id: str | None = None
    # The working file as this scene last read or wrote it.
    stamp: FileStamp | None = None
    # Set after a recovery or Save Copy, which clear `bpy.data.is_dirty` and do not write the file.
    has_unwritten_edits: bool = False
    status: Json = field(default_factory=dict)
    versions: list[Json] = field(default_factory=list)
    notice: str = ""
    has_failed: bool = False

    def get_location(self) -> Path:
        return self.root / self.path

    def read_stamp(self) -> FileStamp | None:
        return read_stamp(self.get_location())

    def get_base_id(self) -> str | None:
        """Return the version that the workspace takes for the working file's base."""
        return next(iter(self.status.get("versions", {}).values()), None)

    def has_other_writer(self) -> bool:
        return self.stamp not in (None, self.read_stamp())

    def is_replaced(self) -> bool:
        """Return whether a command has replaced the working file since the scene was loaded."""
        has_other_base = bool(self.status) and self.loaded_id not in (None, self.get_base_id())
        return has_other_base or self.has_other_writer()

    def is_marked(self) -> bool:
        return bool(self.status.get("open") or self.status.get("locked"))

    def is_pinned(self) -> bool:
        return bool(self.status["pin"] or any(entry["pin"] for entry in self.status["path_pins"]))

    def list_heads(self, field_name: str) -> list[Json]:
        return [head for entry in self.status.get(field_name, []) for head in entry["heads"]]

    def list_other_locks(self) -> list[Json]:
        return [entry["lock"] for entry in self.status.get("locks", {}).get("others", [])]

    def get_record_path(self) -> Path:
        directory = bpy.utils.user_resource("CONFIG", path="deltastore", create=True)
        name = hashlib.sha256(bytes(self.get_location())).hexdigest()[:32]
        return Path(directory, f"{name}.json")

    def read_record(self) -> Json:
        try:
            record: Json = json.loads(self.get_record_path().read_text())
        except (FileNotFoundError, ValueError):
            return {}
        return record

    def update_record(self, **fields: object) -> None:
        self.get_record_path().write_text(json.dumps(self.read_record() | fields))

    def list_recorded_ids(self) -> list[Json]:
        """Return the pairs of `stamp` and `loaded_id`, the newest first."""
        record = self.read_record()
        newest = {name: record.get(name) for name in ("stamp", "loaded_id")}
        return [entry for entry in (newest, *record.get("earlier", [])) if entry["stamp"]]

    def write_record(self) -> None:
        """Store what the file with `stamp` derives from, since the workspace may assume a newer version."""
        earlier = [entry for entry in self.list_recorded_ids() if entry["stamp"] != self.stamp]
        earlier = earlier[:EARLIER_STAMP_COUNT_MAX]
        self.update_record(stamp=self.stamp, loaded_id=self.loaded_id, earlier=earlier)

    def read_recorded_id(self) -> str | None:
        entries = self.list_recorded_ids()
        return next((entry["loaded_id"] for entry in entries if entry["stamp"] == self.stamp), None)

    def set_mark_ownership(self, owns_mark: bool) -> None:
        """A session is identified by its temporary directory."""
        self.update_record(mark_owner=bpy.app.tempdir if owns_mark else None, locked_stamp=None)

    def owns_mark(self) -> bool:
        """Return whether this session took or inherited the lock or the mark."""
        return bool(self.read_record().get("mark_owner") == bpy.app.tempdir)

    def has_locked_changes(self) -> bool:
        return self.is_marked() and bool(self.status.get("files"))

    def end_mark_ownership(self) -> None:
        """Record the stamp of the unsaved changes that keep the lock, if there are any."""
        locked_stamp = self.read_stamp() if self.has_locked_changes() else None
        self.update_record(mark_owner=None, locked_stamp=locked_stamp)

    def inherits_mark(self) -> bool:
        """Return whether the lock is that of a closed scene's changes, or of a recovered session."""
        record = self.read_record()
        if self.has_unwritten_edits and record.get("mark_owner") and self.status["open"]:
            return True
        return self.has_locked_changes() and record.get("locked_stamp") == self.read_stamp()


# `None` while the open file is in no workspace.
current: OpenFile | None = None
# The name under which an old version was last opened, and the working file that it is of.
old_version: tuple[Path, Path] | None = None


def locate_file(filepath: str) -> OpenFile | None:
    location = Path(filepath).resolve()
    roots = (parent for parent in location.parents if (parent / ".deltastore").is_dir())
    root = next(roots, None) if filepath else None
    return OpenFile(root, location.relative_to(root).as_posix()) if root else None


def read_written_file(root: Path, path: str) -> OpenFile:
    """Return the working file `path`, with the version that a session has recorded for it, if any."""
    file = OpenFile(root, path, stamp=read_stamp(root / path))
    file.loaded_id = file.read_recorded_id()
    return file
