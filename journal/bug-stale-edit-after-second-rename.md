# A stale edit passes after a saved rename and a second, unsaved one (open)

- **Found by** a tester of the fixes; 0.3.0 has it too.
- **Symptom.** After `sync`, a saved `mv`, and an unsaved `mv` or `undo` of that rename, an editor's old buffer removes a colleague's edit from the head with status 0. The edit stays in the history.
- **Cause.** `find_stale_edits` reads `RENAME_ORIGINS` only for a file without an unsaved rename.
- **Open.** No fix was built. By reading, a lookup under the origin's key would find the edit, but `choose_parents` would then give the deletion of the intermediate path a parent from another path. A fix must keep that deletion from superseding the colleague's edit, also with `--save-stale`.
- **Test.** `tests/scenarios/stale_edit_passes_after_undo_of_rename.py`, also with `--move`, is a strict expected failure.
