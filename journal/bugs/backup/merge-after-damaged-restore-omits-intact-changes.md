# After a damaged restore, `merge` omits intact changes, and the merge back reverts them (open)

- **Found by** a model tester, with a flipped bit in an unrelated record that precedes a recorded merge. The source had since undone the merged changes. `merge` brought nothing, and the merge in the other direction reverted the undo, both with exit status 0.
- **Cause.** The merge's record names its source by a number that the restore has reserved, so the base falls back to the branch point. The restore translates the source numbers of branches, but not those of merges.
- **History.** With damage before the branch's creation, the branch used to be lost and the merge refused; since such branches are restored, it is wrong. With later damage (`--late-damage`) it was wrong before too.
- **Not fixed.** It needs a translation of those numbers, or a refusal of such a merge.
- **Test.** The expected failure `operator/merge_after_damaged_restore_omits_intact_changes`.
