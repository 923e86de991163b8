# A stale edit passed after a saved rename and a second, unsaved one

- **Found by** a tester of the fixes; 0.3.0 has it too.
- **Symptom.** After `sync`, a saved `mv`, and an unsaved `mv` or `undo` of that rename, an editor's old buffer removed a colleague's edit from the head with status 0.
- **Cause.** `find_stale_edits` read `RENAME_ORIGINS` only for a file without an unsaved rename.
- **Fix.** It reads the record of the path that the rename removes. That path has no version which, as the parent of its deletion, would leave the colleague's edit a head. So `save` stores nothing, also with `--save-stale`, and names `--trust-parents` and the move back, after which it stores both heads.
  An `undo` or `cherry-pick` that moves and edits a file records the written value at the old path, so that its own result raises no alarm.
- **Cost.** The first edit after two renames is compared, like one after a sync. A false alarm there needs `--trust-parents`.
- **Tests.** `a_stale_edit_is_refused_after_a_saved_rename_and_an_unsaved_one`, `the_undo_of_a_synced_rename_with_an_edit_is_no_stale_edit`, `tests/scenarios/stale_edit_passes_after_undo_of_rename.py`.
- **A regression.** The next tester found that in a chain of renames, that value was also taken for what `undo` had written to the old path itself, so `save` refused its result. A restored file is now compared with its source (`the_undo_of_a_move_over_another_file_is_no_stale_edit`).
