# `sync --exact` left a directory with status 0

A model found it with injected I/O errors.

- **Cause:** the error of the removal was dropped, since the next command repeats it.
- **Fix:** it is a failure of `--exact`, and a warning of another `sync`, unless the directory is in use.
- **Test:** `exact_sync_fails_if_it_cannot_remove_a_directory`.
