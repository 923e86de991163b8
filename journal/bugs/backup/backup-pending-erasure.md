# `backup purge` reported unerased bytes as gone

- **Found by** a model tester, on 0.3.0.
- **Symptom.** After an erasure failed on a full disk, the command said that the backup held no purged content.
- **Cause.** It asked only the index, where the tombstones were already stored.
- **Fix.** A content with a tombstone is listed until the erasure has ended.
- **Cost.** None.
- **Test.** `test_failed_purge_of_a_backup_loses_nothing_and_is_still_listed`
