# `revert` succeeded after a failed directory read

- **Found by** a model tester of 0.3.0.
- **Symptom.** After one EIO, `revert` exited with 0 and left a change of case, or an empty directory, as unsaved work.
- **Cause.** Respelling and pruning took a failed lookup for an absent entry.
- **Fix.** Respelling reports the error and keeps its alias. Pruning records the directory as obsolete, so that it is not saved and a later command removes it.
- **Cost.** An EIO while spellings are looked up fails the whole command, not one file.
- **Test.** `revert_does_not_succeed_with_work_left_after_a_failed_directory_read`.
