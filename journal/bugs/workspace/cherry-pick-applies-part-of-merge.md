# `cherry-pick` applied a part of a merge

- **Found by** a model tester.
- **Symptom.** For an imported merge it changed only the files that both sides had edited, with status 0. For the merge that `resolve` saved for a fix, it applied only the colleague's edit.
- **Cause.** A merge has versions only of the files whose histories it joins, and each was taken as an edit of its first parent.
- **Fix.** Every change that merges differing heads of any file is refused, since the side that is meant is unknown. A merge of equal heads is an ordinary edit. A git merge may have no version of several parents, so the import marks its versions with `git_merge`. Releases through 0.3.0 set no mark, so all their commits are refused. `--force` applies the difference from the first parents.
- **What failed.** A merge that was saved with other files was applied at first, and brought the colleague's edit along. Merges of old imports were guessed from their messages and times. That took squashes and commits of the same second for merges, and missed a merge with a message of its own in a merged branch.
- **`undo`** of an imported merge is not refused, although a tester expected that. It gives the tree of the previous number, as for every change, and keeps both sides, as for every merge.
- **Cost.** One lookup for each parent of a merge. An ordinary commit of an old import needs `--force`.
- **Test.** `cherry_pick_refuses_a_merge_of_git_or_of_resolve`, `cherry_pick_refuses_a_merge_of_git_whose_sides_edit_different_files`, `cherry_pick_of_a_merge_that_was_saved_with_another_file_needs_force`, `test_cherry_pick_refuses_a_merge_that_a_release_imported`.
