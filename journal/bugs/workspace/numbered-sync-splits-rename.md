# `sync --change` turned an unsaved rename into a copy

- **Found by** a model tester of 0.3.0.
- **Symptom.** After a sync to a tree from before the file, the next `sync` wrote the old path again.
- **Cause.** The old path was kept if the target had a deletion, but not if it had no version.
- **Fix.** It is kept in both cases.
- **Cost.** None.
- **Test.** `an_unsaved_rename_survives_a_sync_to_a_tree_without_the_file`.
