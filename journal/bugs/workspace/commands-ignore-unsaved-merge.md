# Other commands did not know of an unsaved merge

- **Found by** models that tested 0.4.0.
- **Symptom.** `resolve` stored one file of the merge. `save` recorded it without a deletion after `sync --include`, or without a file after `mv` and `revert`, and refused one that filled a removed empty directory.
  A killed `revert` of all its files ended it before the writes, so the rest was saved without a record; the extended workspace model found that.
  `merge --abort` destroyed an earlier edit below a directory whose case changed, and the last copy of a version that a restore had lost.
- **Cause.** Only `save` checked the merge, by the state of its original keys.
- **Fix.** [The gate](../../decisions/workspace-gate.md) lets no other command store its files. A moved file stays in the merge, an excluded or pinned one stops the save, and `sync --include` refuses
  to forget an unsaved deletion. `merge` checks the files that only change their case. The loss of one of its versions ends the merge, and a reversal ends it only after the writes.
- **Cost.** `sync --include` reads the excluded records once more.
- **Test.** `branches/unfinished.rs`, `an_unsaved_merge_does_not_keep_a_lost_version_from_being_saved`, and `unfinished_merges_and_switches_lose_no_line` of the workspace model.
