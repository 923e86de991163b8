# Keeping a deleted file dropped the edits before its deletion

- **Found by** seed 6119644 of the workspace model.
- **Symptom.** Ann undoes a line and saves, and later deletes the file, or moves and edits it with another program. Bob has edited the version with the line, and keeps his file with `resolve`. The line is back, with status 0. Any other edit of Ann's is dropped likewise.
- **Cause.** `resolve` merged only the heads with content, but succeeded the deletion, and so every version before it.
- **Wrong guess.** The missing link from the moved file to the undo was blamed first. The undo was already lost at the old path, several changes earlier.
- **Fix.** The last texts of a deletion take part in the merge, if they share an ancestor with the file and are no ancestors of it. They also become parents, because ancestry does not pass through a deletion. `--take` still keeps one head exactly.
- **Cost.** One read of the history for each kept file with a deletion among its heads. Those edits can now overlap.
- **Tests.** `keeping_a_deleted_file_keeps_the_edits_before_its_deletion`, `seeds_that_once_failed_pass`.
