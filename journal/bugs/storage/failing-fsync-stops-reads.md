# A node whose `fsync` keeps failing refuses its intact contents

- **Found by** a model tester, with injected `ENOSPC`. 0.4.0 serves them. It is not fixed.
- **Cause.** `Storage::recover` closes the store after any failed recovery, also if only the sync of the log's truncation has failed. The index is then ahead of the log, and a compaction on it had destroyed live records.
- **Why the fix stays.** That loss was worse. Reads would have to skip the entries behind the truncation, without marking them as damaged.
- **Test.** The scenario `storage/failing_fsync_stops_reads`, which is expected to fail.
