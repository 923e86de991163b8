# A lost version never succeeds a head that its workspace has not had

## Problem

After a restore, a workspace gives each lost version a stored parent. It took any version that was no newer than its oldest sentinel for an ancestor. A file with an imported time, or one from a node with a slow clock, met that test although a colleague had saved it after the restore. The next `save` then deleted it or reversed its mode, with status 0. Without any clock, a lost undo also added a file again over a colleague's later deletion.

## Rule

Let S be the latest stored version that the workspace has had, and has not seen as concurrent.

| lost version | new state |
|---|---|
| content, and S is the only head | an edit of S; a copy of S if it equals S, so that it is unsaved work |
| content, and every head is another deletion | an edit of S, or else of the first content, which conflicts with the deletions |
| any other content | no parent, so it conflicts with every head that has content |
| deletion | a deletion of S; without S, `sync` names it and writes the head |

A change of only the case stays a rename if the only head is S or may be an ancestor of the lost version, or if no stored version has that spelling. A merge has no base if one side is marked `lost_edit_of` and the other is marked too, or has a rename or copy. Without a base, differing modes keep ours and need a decision; before, either side's executable bit won.

This removed the setting `LOST_UNDOS` with its second comparison, the sentinel's time, and the comparison of times in merges.

## Options

- **Keep the parent only if it is the lost version's exact parent.** It would also remove `lost_edit_of`. But the state does not record a version's parents, so every existing workspace would get only roots, and each file that was saved twice since the backup would conflict with the backup's head.
- **Always keep S, and give every merge of a marked version no base.** It needs no log. But an ordinary edit after the restore would no longer merge with the lost edit, and `resolve` could take a lost change of mode or case for an unedited file.
- **No parent over a deletion.** A file without a parent succeeds the deletions at its path, so that reverses a later deletion silently.
- **Only report every lost deletion.** A deletion of S hides nothing, since any later version stays a head, so it is kept.

## Cost

A version that the workspace had skipped looks like later work. So a lost undo of a skipped deletion or mode now needs `resolve`, and a deletion after 64 lost edits must be repeated. The order of an unmerged lost edit and an earlier head is forgotten.

## Tests

`tests/acceptance/test_lost_versions.py`, in particular `test_lost_deletion_applies_only_to_a_version_that_the_workspace_has_had`, `test_lost_undo_overrides_no_later_case_or_mode` and `test_sync_keeps_a_lost_undo_of_a_skipped_case_or_mode`.
