# A stale edit passes after the user's own deletion is reversed (open)

- **Found by** a model tester.
- **Symptom.** After `sync`, a saved `rm`, and an unsaved `undo` or `restore` of that file, an editor's buffer from before the sync removes a colleague's edit from the head with status 0. The edit stays in the history.
- **Cause.** By reading, `is_editor_write` counts a saved deletion as an editor's write, which ends the check for all earlier versions.
- **Open.** No fix was tried.
- **Tests.** The expected failures `a_stale_edit_is_found_after_the_undo_of_an_own_deletion` and `a_stale_edit_is_found_after_the_restore_of_an_own_deletion`.
