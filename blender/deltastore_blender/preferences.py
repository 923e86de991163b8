"""The user's settings."""

from typing import Any

import bpy


class Preferences(bpy.types.AddonPreferences):
    bl_idname = __package__

    program: bpy.props.StringProperty(
        name="Program",
        description="The deltastore command: a name on PATH, or a full path",
        default="deltastore",
        subtype="FILE_PATH",
    )
    locks_on_open: bpy.props.BoolProperty(
        name="Lock a file when it is opened",
        description="Closing it releases the lock, unless it has changes that are not saved yet",
        default=True,
    )

    def draw(self, context: Any) -> None:
        self.layout.prop(self, "program")
        self.layout.prop(self, "locks_on_open")


def get_preferences() -> Any:
    return bpy.context.preferences.addons[__package__].preferences
