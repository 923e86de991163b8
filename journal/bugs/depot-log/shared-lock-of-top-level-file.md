# A save does not release the shared lock of a top-level file

- **Found by** a model tester.
- **Symptom.** The sites listed different locks for good, and one shared request for two such files got 400.
- **Cause.** The path of a shared lock added a `/`, which put it into another depot than its file.
- **Fix.** Such a lock has a path without `/`. A release or a break still finds a lock at the earlier path.
- **Cost.** Two local lookups for each such lock in a release or a break.
- **Test.** `test_shared_locks_of_top_level_files_end_with_a_save_or_a_release`.
