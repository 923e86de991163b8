"""The files of the workspace that the scene uses besides its own: textures, libraries and caches."""

import os
import re
from pathlib import Path

import bpy

from .commands import CommandError
from .open_file import OpenFile


def find_relative_path(file: OpenFile, filepath: str) -> str | None:
    location = Path(bpy.path.abspath(filepath)).resolve()
    is_inside = bool(filepath) and location.is_relative_to(file.root)
    return location.relative_to(file.root).as_posix() if is_inside else None


def create_pattern(path: str, is_sequence: bool) -> str:
    """Return a regular expression for `path`, with all of its tiles or frames."""
    pattern = re.escape(os.path.normcase(path))
    pattern = re.sub("(?i)<UDIM>", "[0-9]{4}", pattern)
    pattern = re.sub("(?i)<UVTILE>", "u[0-9]+_v[0-9]+", pattern)
    # Blender takes the last digits before the extension for the frame.
    return (
        re.sub(r"[0-9]+(?=[^0-9/]*\.[^./]*$)", "[0-9]+", pattern, count=1)
        if is_sequence
        else pattern
    )


def compile_used_paths(file: OpenFile) -> list[re.Pattern[str]]:
    """Return patterns that match the `normcase` of each used file's path."""
    media = [*bpy.data.images, *bpy.data.movieclips]
    filepaths = [(path, False) for path in bpy.utils.blend_paths(absolute=True)]
    filepaths += [(item.filepath, True) for item in media if item.source == "SEQUENCE"]
    filepaths += [(volume.filepath, True) for volume in bpy.data.volumes if volume.is_sequence]
    paths = ((find_relative_path(file, path), is_sequence) for path, is_sequence in filepaths)
    return [re.compile(create_pattern(path, is_sequence)) for path, is_sequence in paths if path]


def check_paintings() -> None:
    """Fail for an image that was painted in Blender, since writing the scene does not write it.

    The add-on does not write it either, because its file may have newer work by now.
    """
    for image in bpy.data.images:
        if image.is_dirty and image.type not in ("RENDER_RESULT", "COMPOSITING"):
            raise CommandError(f"Nothing was saved. Save or reload the image {image.name} first.")
