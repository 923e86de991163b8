# A denial of its old path broke an unsaved rename

A model found both with random histories that have denials.

- **Showed:** a `sync` during the denial turned the rename into a copy. After a restore, such a rename made every `save` fail.
- **Cause:** `sync` forgot each hidden file without a working file. The search for lost versions failed on a source that it may not read.
- **Fix:** the old path of a rename stays, and is listed as `hidden`. An unreadable source counts as unknown.
- **Tests:** `test_a_sync_during_a_denial_keeps_an_unsaved_rename`, `test_a_rename_from_a_denied_path_hides_no_lost_save`.
