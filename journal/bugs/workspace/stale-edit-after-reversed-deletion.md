# A stale edit passed after the user's own deletion was reversed

- **Found by** a model tester.
- **Symptom.** After `sync`, a saved `rm`, and an unsaved `undo` or `restore` of that file, an editor's buffer from before the sync removed a colleague's edit from the head with status 0.
- **Cause.** A saved deletion counted as an editor's write, which ended the check for all earlier versions.
- **Fix.** A deletion leaves the file's `Replacement` record as it is.
- **Cost.** The record of a deleted file stays in the state.
- **Tests.** `a_stale_edit_is_found_after_the_undo_of_an_own_deletion`, `a_stale_edit_is_found_after_the_restore_of_an_own_deletion`.
