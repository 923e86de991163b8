# A read-only output directory stopped the build loop

- **Found by** a model tester.
- **Symptom.** For a user other than root, every `sync --exact --force` failed after a build had left a read-only or unreadable directory, as a Go module cache is.
- **Cause.** Removing a file needs the write permission of its directory.
- **Fix.** With `--force`, the owner gets all permissions on the directories of each failed path, and the sync tries again.
- **Cost.** None without a failure.
- **Test.** `a_forced_exact_sync_removes_outputs_in_read_only_and_unreadable_directories`.
