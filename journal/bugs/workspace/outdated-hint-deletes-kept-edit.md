# The hints after a rename deleted a colleague's kept edit

- **Found by** a model tester, in 16 of 300 histories that only followed hints.
- **Symptom.** Ann renamed a file, and Bob kept his edit at the old path. Ann's `resolve old`, run twice as its hint said, deleted that edit with status 0.
- **Cause.** `resolve` merges the heads that were shown, but looked for the rename only among the deletions that no content succeeds now.
- **Fix.** It also follows the deletions that were final among the shown heads. So it refuses, and names `--into`.
- **A wrong hint that led there.** A merge that keeps one head's content, or a change of case, is a copy of its own parent, and counted as a reuse of the path. Only another file's copy counts now.
- **Cost.** None.
- **Tests.** `an_outdated_conflict_of_a_rename_does_not_delete_the_edit_that_was_kept`, `a_resolved_conflict_is_no_reuse_of_the_path`.
