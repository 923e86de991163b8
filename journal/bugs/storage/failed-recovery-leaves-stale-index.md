# After a failed recovery, a purge erased unrelated files

- **Found by** a model tester, who failed an `fsync` of the content log during a purge, and then one of the recovery.
- **Symptom.** All 50 acknowledged versions of other files were lost at three sites.
- **Cause.** The recovery cut off the records that the compaction had moved, made the log writable, and then failed. The index still named the new addresses, so the next compaction found nothing live in the old segment and removed it.
- **Fix.** After a failed recovery, every lookup fails with `NeedsRecovery`, and the log refuses appends and syncs, until a recovery succeeds. Each checkpoint, removal and acknowledgement syncs the log first.
- **Cost.** Such a store serves no reads from its disk meanwhile.
- **Test.** `store_whose_recovery_has_failed_removes_nothing` fails each pair of calls of a purge and a recovery. The simulation now also fails writes, directory syncs, creations, renames and removals with `EIO`.
