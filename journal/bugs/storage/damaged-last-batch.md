# Damage to a log's last batch, with a power cut, counts as a torn write

- **Found by** a model's review of the recovery.
- **Symptom.** The batch is cut off, and `DAMAGED` stays 0. No answer is wrong: after every start a node neither votes nor answers from its catalog until it has caught up, and `PENDING` stays above 0 until its audit has fetched the contents from other sites.
- **Cause.** The watermark behind a synced batch is not synced itself.
- **No fix with one sync.** Everything that is written before a sync can reach the medium in part. So a sector that a power cut has kept from being written, and one that is lost after the sync, leave the same bytes, and a recovery can see nothing else. If the whole batch is lost, the disk equals one that never had it. No checksum, copy or order of writes within that sync changes this.
- **Rejected.**
  - Counting both as damage raises an alert after ordinary power cuts, and still misses the loss of a whole batch.
  - A second sync before each acknowledgement, of a watermark in another sector, would tell the two apart. For appends of 1,000 bytes on a loaded ext4 volume, the median rose from 218, 151 and 236 µs to 369, 503 and 327 µs, in three alternating runs of 300. A save waits for four syncs in series. It would gain only the count: a disk that is rolled back takes that watermark with it, so every start needs the same catch-up and audit.
- **Change.** The node logs a warning when it cuts off invalid bytes.
- **Test.** `torn_write_and_damage_after_a_sync_leave_the_same_bytes`, and the expected failure `damage_to_the_last_batch_is_reported_after_its_watermark_was_lost`.
