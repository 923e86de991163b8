"""The buttons. Each starts one job."""

from typing import Any

import bpy

from . import actions, jobs, open_file
from .open_file import OpenFile


class JobOperator(bpy.types.Operator):
    # Shown while the job runs.
    job_label: str
    discards_edits = False

    def create_steps(self, file: OpenFile) -> jobs.Steps:
        raise NotImplementedError

    @classmethod
    def poll(cls, context: Any) -> bool:
        return open_file.current is not None and jobs.get_running_label() is None

    def invoke(self, context: Any, event: Any) -> Any:
        if self.discards_edits:
            return context.window_manager.invoke_confirm(self, event)
        return self.execute(context)

    def execute(self, context: Any) -> set[str]:
        if (file := open_file.current) is None:
            return {"CANCELLED"}
        file.notice, file.has_failed = "", False
        jobs.start_job(file, self.job_label, self.create_steps(file))
        return {"FINISHED"}


class RefreshOperator(JobOperator):
    """Fetch the file's locks and versions again"""

    bl_idname, bl_label, job_label = "deltastore.refresh", "Refresh", "Refreshing"

    def create_steps(self, file: OpenFile) -> jobs.Steps:
        return actions.refresh_status(file)


class LockOperator(JobOperator):
    """Lock the file, bring it up to date and make it writable"""

    bl_idname, bl_label, job_label = "deltastore.lock", "Lock", "Locking"

    def create_steps(self, file: OpenFile) -> jobs.Steps:
        return actions.lock_file(file)


class UnlockOperator(JobOperator):
    """Let others edit the file"""

    bl_idname, bl_label, job_label = "deltastore.unlock", "Unlock", "Unlocking"

    def create_steps(self, file: OpenFile) -> jobs.Steps:
        return actions.unlock_file(file)


class SaveOperator(JobOperator):
    """Write the file, and store it as a new version at two sites"""

    bl_idname, bl_label, job_label = "deltastore.save", "Save Version", "Saving"

    message: bpy.props.StringProperty(name="Message", options={"SKIP_SAVE"})
    keeps_lock: bpy.props.BoolProperty(name="Keep the lock until the file is closed", default=True)
    includes_used: bpy.props.BoolProperty(
        name="Also save changed textures and libraries", default=True
    )

    def create_steps(self, file: OpenFile) -> jobs.Steps:
        return actions.save_scene(file, self.message, self.keeps_lock, self.includes_used)

    def invoke(self, context: Any, event: Any) -> Any:
        return context.window_manager.invoke_props_dialog(self, width=400)

    def execute(self, context: Any) -> set[str]:
        if not self.message.strip():
            self.report({"ERROR"}, "The message is empty. Say what you have changed.")
            return {"CANCELLED"}
        return super().execute(context)


class SyncOperator(JobOperator):
    """Fetch what others saved in the workspace, and reload the scene unless it has edits"""

    bl_idname, bl_label, job_label = "deltastore.sync", "Sync", "Syncing"

    def create_steps(self, file: OpenFile) -> jobs.Steps:
        return actions.sync_workspace(file)


class RevertOperator(JobOperator):
    """Discard all changes of this file since its last version"""

    bl_idname, bl_label, job_label = "deltastore.revert", "Discard Changes", "Reverting"
    discards_edits = True

    def create_steps(self, file: OpenFile) -> jobs.Steps:
        return actions.replace_file(file, ["revert"])


class VersionOperator(JobOperator):
    discards_edits = True

    version_id: bpy.props.StringProperty(options={"HIDDEN", "SKIP_SAVE"})


class OpenVersionOperator(VersionOperator):
    """Open a copy of this version. Edits that are only in the scene are discarded"""

    bl_idname, bl_label = "deltastore.open_version", "Close the Scene and Open This Version"
    job_label = "Downloading"

    def create_steps(self, file: OpenFile) -> jobs.Steps:
        return actions.open_version(file, self.version_id)


class RestoreOperator(VersionOperator):
    """Make this version the working file. Edits that are only in the scene are discarded"""

    bl_idname, bl_label = "deltastore.restore", "Close the Scene and Restore This Version"
    job_label = "Restoring"

    def create_steps(self, file: OpenFile) -> jobs.Steps:
        return actions.replace_file(file, ["restore", f"--version={self.version_id}"])


class ResolveOperator(VersionOperator):
    """End the conflict with this version, and load it. The others stay in the history"""

    bl_idname, bl_label = "deltastore.resolve", "Close the Scene and Keep This Version"
    job_label = "Resolving"

    def create_steps(self, file: OpenFile) -> jobs.Steps:
        return actions.replace_file(file, ["resolve", f"--take={self.version_id}"])


CLASSES = (
    RefreshOperator,
    LockOperator,
    UnlockOperator,
    SaveOperator,
    SyncOperator,
    RevertOperator,
    OpenVersionOperator,
    RestoreOperator,
    ResolveOperator,
)
