"""What the add-on knows about the open file, above all the version that the scene derives from."""

import hashlib
import json
from dataclasses import dataclass, field
from pathlib import Path

import bpy

from .commands import Json

# The size and the modification time.
FileStamp = list[int]


@dataclass
class OpenFile:
    root: Path
    # Relative to `root`, with slashes.
    path: str
    # `None` if it is unknown. `save` then uses its own evidence of a stale edit.
    loaded_id: str | None = None
    # The working file as this scene last read or wrote it.
    stamp: FileStamp | None = None
    # Whether the add-on took the lock or the mark, and so releases it when the file is closed.
    owns_mark: bool = False
    status: Json = field(default_factory=dict)
    versions: list[Json] = field(default_factory=list)
    notice: str = ""
    has_failed: bool = False

    def get_location(self) -> Path:
        return self.root / self.path

    def read_stamp(self) -> FileStamp | None:
        try:
            stat = self.get_location().stat()
        except OSError:
            return None
        return [stat.st_size, stat.st_mtime_ns]

    def get_base_id(self) -> str | None:
        """Return the version that the workspace takes for the working file's base."""
        return next(iter(self.status.get("versions", {}).values()), None)

    def has_other_writer(self) -> bool:
        return self.stamp not in (None, self.read_stamp())

    def is_replaced(self) -> bool:
        """Return whether a command has replaced the working file since the scene was loaded."""
        has_other_base = bool(self.status) and self.loaded_id not in (None, self.get_base_id())
        return has_other_base or self.has_other_writer()

    def list_heads(self, field_name: str) -> list[Json]:
        return [head for entry in self.status.get(field_name, []) for head in entry["heads"]]

    def list_other_locks(self) -> list[Json]:
        return [entry["lock"] for entry in self.status.get("locks", {}).get("others", [])]

    def get_record_path(self) -> Path:
        directory = bpy.utils.user_resource("CONFIG", path="deltastore", create=True)
        name = hashlib.sha256(bytes(self.get_location())).hexdigest()[:32]
        return Path(directory, f"{name}.json")

    def write_record(self) -> None:
        """Store what the file with `stamp` derives from, since the workspace may assume a newer version."""
        record = {"stamp": self.stamp, "loaded_id": self.loaded_id}
        self.get_record_path().write_text(json.dumps(record))

    def read_recorded_id(self) -> str | None:
        try:
            record = json.loads(self.get_record_path().read_text())
        except (OSError, ValueError):
            return None
        return record["loaded_id"] if record["stamp"] == self.stamp else None


# `None` while the open file is in no workspace.
current: OpenFile | None = None
# The name under which an old version was last opened, and the working file that it is of.
old_version: tuple[Path, Path] | None = None


def locate_file(filepath: str) -> OpenFile | None:
    location = Path(filepath).resolve()
    roots = (parent for parent in location.parents if (parent / ".deltastore").is_dir())
    root = next(roots, None) if filepath else None
    return OpenFile(root, location.relative_to(root).as_posix()) if root else None
