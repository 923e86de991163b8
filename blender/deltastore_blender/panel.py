"""The sidebar's panels, and the line in the status bar."""

import textwrap
from datetime import datetime
from pathlib import Path
from typing import Any

import bpy

from . import jobs, open_file
from .commands import Json
from .open_file import OpenFile

CHARACTER_WIDTH_PIXELS = 6.5
MARGIN_PIXELS = 60


def describe_state(file: OpenFile) -> tuple[str, str]:
    """Return the most urgent fact about file, and its icon."""
    locks = file.list_other_locks()
    if file.list_heads("conflicts"):
        return "Conflict: keep one of the versions", "ERROR"
    if holders := [lock["user"] for lock in locks if not lock["shared"]]:
        return f"Locked by {holders[0]}", "LOCKED"
    if file.is_replaced():
        return "The file has changed: reload it", "ERROR"
    if heads := file.list_heads("outdated"):
        return f"{heads[-1]['author']} has saved a newer version", "IMPORT"
    if locks:
        return "Also open by " + ", ".join(lock["user"] for lock in locks), "COMMUNITY"
    if file.status.get("locked"):
        return "Locked by you", "CHECKMARK"
    if file.status.get("open"):
        return "Open by you", "CHECKMARK"
    if "prefix" not in file.status:
        return "The status is unknown", "QUESTION"
    return ("Not locked", "UNLOCKED") if file.get_base_id() else ("No version yet", "ADD")


def draw_text(layout: Any, context: Any, text: str, icon: str = "NONE") -> None:
    """A label has one line, so this wraps text to the width of the sidebar."""
    pixels = context.region.width / context.preferences.system.ui_scale - MARGIN_PIXELS
    width, column = max(10, int(pixels / CHARACTER_WIDTH_PIXELS)), layout.column(align=True)
    for line in (line for part in text.splitlines() for line in textwrap.wrap(part, width)):
        column.label(text=line, icon=icon, translate=False)
        icon = "NONE" if icon == "NONE" else "BLANK1"


def draw_version(layout: Any, version: Json, is_loaded: bool) -> Any:
    """Return the row for the version's buttons."""
    time = datetime.fromisoformat(version["time"][:19] + "+00:00").astimezone()
    column = layout.box().column(align=True)
    icon = "RADIOBUT_ON" if is_loaded else "TRASH" if version["deleted"] else "RADIOBUT_OFF"
    column.label(text=version["message"].partition("\n")[0], icon=icon, translate=False)
    column.label(text=f"{version['author']}, {time:%Y-%m-%d %H:%M}", translate=False)
    row = column.row(align=True)
    if not version["deleted"]:
        row.operator("deltastore.open_version", text="Open").version_id = version["id"]
    return row


class SidebarPanel(bpy.types.Panel):
    bl_space_type, bl_region_type, bl_category = "VIEW_3D", "UI", "deltastore"


class FilePanel(SidebarPanel):
    bl_idname, bl_label = "DELTASTORE_PT_file", "File"

    def draw(self, context: Any) -> None:
        if file := open_file.current:
            self.draw_file(context, file)
        elif open_file.old_version and open_file.old_version[0] == Path(bpy.data.filepath):
            draw_text(self.layout, context, "This is a copy of an old version.", "TIME")
            button = self.layout.operator("wm.open_mainfile", text="Open the Working File")
            button.filepath, button.display_file_selector = str(open_file.old_version[1]), False
            button.load_ui = False
        else:
            draw_text(self.layout, context, "This file is in no workspace.", "INFO")

    def draw_file(self, context: Any, file: OpenFile) -> None:
        layout = self.layout
        row = layout.row()
        row.label(text=file.path, icon="FILE_BLEND", translate=False)
        row.operator("deltastore.refresh", text="", icon="FILE_REFRESH")
        draw_text(layout, context, *describe_state(file))
        if file.status.get("files"):
            draw_text(layout, context, "Its changes are only on this machine", "GREASEPENCIL")
        if file.is_replaced():
            layout.operator("wm.revert_mainfile", text="Reload", icon="FILE_REFRESH")
        for head in file.list_heads("conflicts"):
            row = draw_version(layout, head, head["id"] == file.loaded_id)
            row.operator("deltastore.resolve", text="Keep").version_id = head["id"]
        layout.operator("deltastore.save", icon="EXPORT")
        row = layout.row(align=True)
        row.operator("deltastore.sync", icon="IMPORT")
        if file.status.get("open"):
            row.operator("deltastore.unlock", icon="UNLOCKED")
        else:
            row.operator("deltastore.lock", icon="LOCKED")
        if file.status.get("files") and file.get_base_id():
            layout.operator("deltastore.revert", icon="LOOP_BACK")
        if label := jobs.get_running_label():
            layout.label(text=f"{label}...", icon="SORTTIME")
        elif file.notice:
            box = layout.box()
            box.alert = file.has_failed
            draw_text(box, context, file.notice)


class HistoryPanel(SidebarPanel):
    bl_idname, bl_label = "DELTASTORE_PT_history", "Recent Versions"

    @classmethod
    def poll(cls, context: Any) -> bool:
        return bool(open_file.current and open_file.current.versions)

    def draw(self, context: Any) -> None:
        if (file := open_file.current) is None:
            return
        for version in file.versions:
            row = draw_version(self.layout, version, version["id"] == file.loaded_id)
            if not version["deleted"]:
                row.operator("deltastore.restore", text="Restore").version_id = version["id"]


def draw_status_bar(header: Any, context: Any) -> None:
    """The sidebar is hidden by default, but a colleague's lock must be seen before the first edit."""
    if file := open_file.current:
        text, icon = describe_state(file)
        if label := jobs.get_running_label():
            text, icon = f"{label}...", "SORTTIME"
        elif file.has_failed:
            text, icon = file.notice.partition("\n")[0][:80], "ERROR"
        row = header.layout.row()
        row.alert = icon in ("ERROR", "LOCKED")
        row.label(text=f"deltastore: {text}", icon=icon, translate=False)


CLASSES = (FilePanel, HistoryPanel)
