# A failed read during `backup purge` removed intact contents

- **Found by** a model tester, on 0.3.0.
- **Symptom.** With passing EIO errors, the command exited with 0, and 30 of 30 versions that nobody had purged were gone from the backup.
- **Cause.** A log scan takes an unreadable page for damage, and compaction then removes its segment. That suits a node, which has peers.
- **Fix.** The backup's disk (`backup/src/disk.rs`) turns EIO into an error that fails the command, so every caller in both stores is covered. `--repair` and `--allow-damage` still skip such pages, but never while they compact, and leave a mark that makes the next command rebuild the indexes. An option of the compaction alone was rejected: index rebuilds and the rebasing of dependants lose records in the same way.
- **Cost.** A backup with a permanently unreadable page cannot erase purges; it needs a new directory.
- **Test.** `test_failed_purge_of_a_backup_loses_nothing_and_is_still_listed`
