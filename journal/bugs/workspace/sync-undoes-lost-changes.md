# After a restore, `sync` undid lost changes of case and lost deletions

- **Found by** a model tester.
- **Symptom.** `sync` listed the file as `lost`, and gave it its former name or wrote it again.
- **Cause.** A file is unsaved work only if it differs from its parent or has a source. A change of case got no source. A deletion got no parent if the four versions that the state keeps were all lost.
- **Fix.** A lost change of case becomes a rename of the stored version. A lost deletion without a known ancestor becomes a deletion of the file's first version, so it conflicts with every later one. That version must be no newer than the workspace's oldest sentinel, or the deletion would remove a file that was created after the restore. Keeping more versions in the state would not help a workspace that was cloned after the backup.
- **Cost.** One log for each lost deletion. The comparison uses the sites' clocks: if they differ by more than the restore took, such a new file can be listed as `lost` and deleted by the next save.
- **Test.** `test_sync_keeps_a_lost_change_of_case`, `test_sync_keeps_a_lost_deletion_after_several_lost_edits`

## A lost undo of a skipped deletion

- **Found by** a model tester.
- **Symptom.** A workspace skipped a rename, and the restore lost the rename back. `sync` deleted the file, and `save` deleted its other path.
- **Cause.** The check for skipped versions ignored a deleted head. The file equalled its stored parent, so it counted as unmodified.
- **Fix.** Such a file gets no parent. One that differs keeps its parent, so that it still conflicts with the deletion.
- **Cost.** Such a file is also added again over a deletion that followed the restore.
- **Test.** `test_sync_keeps_a_lost_undo_of_a_skipped_deletion`

## A lost deletion of a skipped addition

- **Found by** a model tester.
- **Symptom.** `sync` wrote the file again.
- **Cause.** The workspace's latest stored version was a deletion too, so the missing file was no unsaved work.
- **Fix.** The parent becomes the first content after that deletion, under the same condition and at the same cost as a file's first version above.
- **Test.** `test_sync_keeps_a_lost_deletion_of_a_skipped_addition`

## A lost undo of a skipped case or mode

- **Found by** a model tester.
- **Symptom.** `sync` gave the file the skipped spelling, and `resolve` the skipped executable bit.
- **Cause.** The lost version was compared with the workspace's older version, which it equals.
- **Fix.** A head with the same content becomes the parent, if it is no newer than the oldest sentinel and was not shown as concurrent.
- **Cost.** A concurrent change of only the case or mode that the workspace never saw is reversed by the next save.
- **Test.** `test_sync_keeps_a_lost_undo_of_a_skipped_case_or_mode`
- **Open.** If the text differs too, the file has no parent, and the text with conflict markers is executable if either side is. That is right for two new files, which a merge cannot tell from this case. The case `mode and text` is the expected failure.

The comparisons of times above deleted later work, and were replaced by [a rule without clocks](../../decisions/lost-versions-without-clocks.md), which also closes the open case.
