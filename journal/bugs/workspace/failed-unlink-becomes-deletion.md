# A failed `unlink` became a saved deletion

- **Found by** a model tester of 0.3.0.
- **Symptom.** After EIO in `sync --change`, the next `save` deleted the file for everyone.
- **Cause.** The removal counted as failed although the file had left the tree.
- **Fix.** The rename out of the tree decides the result.
- **Cost.** None.
- **Test.** `a_file_that_a_sync_failed_to_unlink_is_no_deletion`.
