"""A Blender add-on that locks, saves and syncs the open file through the `deltastore` command."""

import bpy

from . import handlers, jobs, operators, panel, preferences

bl_info = {
    "name": "deltastore",
    "description": "Lock, save and sync the open file in a deltastore workspace",
    "location": "3D Viewport > Sidebar > deltastore",
    "version": (0, 4, 0),
    "blender": (3, 4, 0),
    "category": "System",
}

CLASSES = (preferences.Preferences, *operators.CLASSES, *panel.CLASSES)


def register() -> None:
    for cls in CLASSES:
        bpy.utils.register_class(cls)
    bpy.types.STATUSBAR_HT_header.append(panel.draw_status_bar)
    handlers.add_handlers()


def unregister() -> None:
    """Blender also calls this when it quits."""
    handlers.remove_handlers()
    jobs.finish_jobs()
    bpy.types.STATUSBAR_HT_header.remove(panel.draw_status_bar)
    for cls in CLASSES:
        bpy.utils.unregister_class(cls)
