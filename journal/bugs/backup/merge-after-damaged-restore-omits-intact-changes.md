# After a damaged restore, `merge` omitted intact changes, and the merge back reverted them

- **Found by** a model tester, with a flipped bit in an unrelated record that precedes a recorded merge. The source had since undone the merged changes. `merge` brought nothing, and the merge in the other direction reverted the undo, both with exit status 0.
- **Cause.** The merge's record names its source by a number that the restore has reserved, so the base fell back to the branch point. The restore translated the source numbers of branches, but not those of merges.
- **Fix.** The restore numbers the intact changes of both depots in their original order, and appends `RestoreMerge` with the new numbers of the source and of the destination. The id of a change covers its merge, so the record itself cannot be rewritten.
- **Also.** The restore repeats its reservation at the end of the log. A second damaged restore took that repetition, which has no effect, for an upper bound, and shifted later sources by one change.
- **Rejected.** Refusing merges behind a lost number: nothing could ever end that refusal.
- **What remains.** If several damaged records leave the source open, the merge gets the oldest candidate, and the changes up to the true source count as picked. The source number of a branch of copies is not translated, so it has only the edges of its merges.
- **Cost.** One more pass over the damaged catalog, and a new operation in log format 6. In such a depot, a save after the loss does not release a lock from before it.
- **Test.** `test_merge_keeps_its_base_after_damaged_restores`, the scenario `operator/merge_after_damaged_restore_omits_intact_changes`, and the expected failure `test_merge_between_two_lost_log_entries_keeps_its_base`.
