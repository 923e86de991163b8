# The add-on kept locks, and never updated a scene that is not lockable

A model found these by reading the code.

- **Showed:** a lock outlived an edit that spanned two sessions, and a scene that was closed before its job ran. Sync reported no updated file for an outdated scene in a project without a template.
- **Cause:** the ownership of a lock was only in memory, and was read before the job that set it. `edit` updates only lockable files, and its mark stops `sync`.
- **Fix:** the file's record names the owning session by its temporary directory, so a second window does not release the lock. The closing job reads that when it runs, and records the stamp of any unsaved changes. A later session inherits the lock only while those changes are unsaved. An unchanged, outdated file is closed, synced and marked again.
  A killed Blender leaves its directory, so its lock is inherited only by recovering the session.
- **Wrong guess:** at first any later session inherited the lock of an ended one. A tester showed that it then released a newer lock of the command line.
- **Cost:** one local `status` when a file is closed.
- **Tests:** `save_in_second_session` and `update_unlockable_scene` in `tests/system/blender/scenarios.py`.
