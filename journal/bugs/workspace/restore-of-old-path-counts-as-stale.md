# `restore` of a renamed file's old path counted as a stale edit

- **Found by** a tester of the fixes; 0.3.0 did not have it.
- **Symptom.** After a synced rename and a synced edit, `restore OLD --change 1` and `save` stored nothing, or a second head.
- **Cause.** The check reads the state of the path that a rename removes. `restore` recorded the written value only at the path that it wrote.
- **Fix.** It also records that value at the removed path, or at the saved path if an unsaved `mv` came first.
- **Cost.** No request is added. After an unsaved `mv`, a `restore` whose write fails may still record the value, and so end the check.
- **Test.** `tests/scenarios/restore_of_old_path_counts_as_stale.py`, also with `--unedited` and `--move`.
