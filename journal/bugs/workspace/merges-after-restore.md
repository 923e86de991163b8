# Merges in a workspace after a restore

- **Found by** a model tester.
- **Symptom.** An unsaved merge of a lost version made every `save` fail. And `resolve` of a lost version that was saved again brings back a line that it had removed.
- **Cause.** The record of the merge still named the lost heads, which `save` reads. In the second case the workspace had skipped the backup's last version, so that counts as a concurrent edit.
- **Fix.** When a command notices a restore, such a merge becomes a plain edit. In the second case the state does not record the ancestors of a version, and taking the stored head for one would drop a truly concurrent edit. So a lost version gets no parent if its last stored one has a successor, and its merge needs a decision.
- **Cost.** One lookup for each version of an unsaved merge, in a `sync` without a checkpoint. One log for each lost file. A lost version also needs a decision against an edit that followed the restore.
- **Test.** `test_unsaved_merge_of_lost_versions_can_be_saved`, `test_lost_version_that_is_saved_again_keeps_its_undo`

## Two workspaces with lost versions of one file

- **Found by** a model tester.
- **Symptom.** One lost version had removed a line of another. Both were saved again, and `resolve` brought the line back.
- **Cause.** Both got the backup's version as their parent, although their true common ancestor was lost. The check above ran when the loss was noticed, before the other save. Repeating it at the save would still miss concurrent saves.
- **Fix.** The workspace records the substituted parents, and the save gives the version the attribute `lost_edit_of`. If both sides of a merge have such a version, the base is empty, in any workspace. A lost edit that is still unsaved merges from an empty base too. One that is saved again still merges with a plain edit.
- **Cost.** 44 bytes in such a version, and a decision also where the two lost edits were concurrent. Clients of 0.3.0 neither write nor read the attribute.
- **Test.** `test_resolve_keeps_an_undo_after_two_workspaces_saved_lost_versions`

## A lost merge, and a file from `.deltastore/removed/`

- **Found by** a model tester.
- **Symptom.** `resolve` brought back a line that a lost version had removed, if that version followed a lost merge, or was moved back after an offline `rm`.
- **Cause.** The check for skipped versions sees only successors of the stored parent, so not the other side of a merge. It also omits a removed file, because a deletion needs its parent.
- **Fix.** The base is empty whenever the other side has a version from before the save of the lost one. The comparison uses the sites' clocks, which must differ by less than the time from the backup to that save.
- **Cost.** A decision also against an edit that was made between the restore and that save.
- **Test.** `test_retained_file_keeps_its_undo_of_a_skipped_version`, `test_successor_of_a_lost_merge_keeps_its_undo_of_the_other_head`

## A lost version that equals its stored parent

- **Found by** a model tester.
- **Symptom.** `sync` overwrote a lost undo: one that was moved back after `rm`, or a saved or unsaved one of a lost edit that its author had saved again.
- **Cause.** Such a file is unmodified, and was compared with the log only when the loss was noticed, or not at all if it was removed.
- **Fix.** The state lists these files. Each is compared again once it has returned, or before a sync to a lost edit, and then has no parent.
- **Cost.** One log for such a file. An undo is still not kept if its workspace has synced a plain edit before the lost one is saved again.
- **Test.** The cases `undo` of `test_retained_file_keeps_its_undo_of_a_skipped_version`, `test_sync_keeps_a_lost_undo_of_an_edit_that_is_saved_again`

The last two fixes were replaced by [a rule without clocks](../../decisions/lost-versions-without-clocks.md).
