# A node whose `fsync` kept failing refused its intact contents

- **Found by** a model tester, with injected `ENOSPC`. 0.4.0 serves them.
- **Cause.** `Storage::recover` closed the store after any failed recovery, also if only the sync of the log's truncation had failed. It had to: it then skipped the rebuild of the index, which stayed ahead of the log, and [a compaction on it had destroyed live records](failed-recovery-leaves-stale-index.md).
- **Fix.** The index is rebuilt from the synced part of the log in that case too, without a flush, and the store is read-only. A later attempt first retries the truncation, so it interrupts no read while that fails. The status shows the disk as `failed`.
- **Wrong guess.** That reads would have to skip the entries behind the truncation. An index without them is simpler.
- **Not changed.** A content directory still leaves service after five recoveries, as in 0.4.0.
- **Tests.** `store_whose_syncs_keep_failing_serves_its_synced_contents`, and the scenario `storage/failing_fsync_stops_reads`.
