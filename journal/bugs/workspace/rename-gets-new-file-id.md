# A rename was stored as a copy with a new file id

- **Found by** the model, in 3 of 16,000 seeds; its check had been relaxed for them.
- **Symptom.** A file that was renamed or merged concurrently got a second id. So did each renamed file in the first change of a save that needs two.
- **Cause.** The origin `rename` needs the end of its source in the same change. Without that, `save` chose `copy`.
- **Fix.** The only successor of a file that has left its path gets the origin `merge`, which continues the file of its source. If the workspace still has that file at the old path, it stays a copy.
- **Test.** The model's `check_file_ids` has no exception now; `a_rename_that_needs_two_changes_is_resumed_after_the_first`.

A state of 0.3.1 had no ids, and a sync filled in only those of the files that it changed, because `Base` ignores the id in comparisons. Its first whole sync now streams the tree once
(`test_first_sync_records_the_file_ids_that_the_release_lacked`). A workspace at a tag had its ids already; only a comment denied it.

Seed 20,021,980 found another way. A user moved `b` to `c` and then `a` to `b`, and a colleague saved the second rename. `sync` adopted the equal head of `b`, so the first rename became a copy.
`sync` now keeps a path that a chain of unsaved renames has reused, unless the rename from it is saved too. Keeping only `b` moved the new id there, because the deletion of `a` was still adopted; so both stay.
