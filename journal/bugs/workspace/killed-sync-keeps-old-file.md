# A killed `sync` recorded old bytes as the new version

- **Found by** a model tester of 0.3.0.
- **Symptom.** Below a mount point, or in a copy of the workspace, the next `sync` exited with 0 and the old file.
- **Cause.** The write log took an absent staged file for a completed rename, although the recovery had removed it or the copy had other inodes.
- **Fix.** A file with its old value never counts as written. The log records the removal of a staged file, and identifies the state directory.
- **Cost.** None.
- **Test.** `a_copy_of_a_workspace_repeats_a_killed_replacement` and `a_staged_sibling_that_the_recovery_removes_is_no_rename`.
