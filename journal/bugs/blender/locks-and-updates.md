# The add-on kept locks, and never updated a scene that is not lockable

A model found these by reading the code.

- **Showed:** a lock outlived an edit that spanned two sessions, and a scene that was closed before its job ran. Sync reported no updated file for an outdated scene in a project without a template.
- **Cause:** the ownership of a lock was only in memory, and was read before the job that set it. `edit` updates only lockable files, and its mark stops `sync`.
- **Fix:** the file's record names the owning session by its temporary directory, so a later session inherits the lock and a second window does not. The closing job reads that when it runs. An unchanged, outdated file is closed, synced and marked again.
  A killed Blender leaves its directory, so its lock is inherited only by recovering the session.
- **Cost:** one local `status` when a file is closed.
- **Tests:** `save_in_second_session` and `update_unlockable_scene` in `tests/system/blender/scenarios.py`.
