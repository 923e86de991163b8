# `cherry-pick` applied a part of a merge

- **Found by** a model tester.
- **Symptom.** For an imported merge it changed only the files that both sides had edited, with status 0. For the merge that `resolve` saved for a fix, it applied only the colleague's edit.
- **Cause.** A merge has versions only of the files whose histories it joins, and each was taken as an edit of its first parent.
- **Fix.** Both kinds are refused, since the side that is meant is unknown. A merge of equal heads is an ordinary edit. A save that also has other files is still applied, because no other command could pick those. A second tester showed a git merge without any version of several parents, so the import marks a merge's versions with `git_merge`.
- **Earlier releases** marked no merge. A commit of their main line that follows one with `merge_time` is suspected if it has that time, and any other if it has a message that git gives merges. A tester showed that a squash, or a commit in the same second as a merge, passes those tests too, so `--force` applies a suspected commit.
- **Open.** A merge with a message of its own and no version of several parents is not recognized if it lies in a merged branch, or if 0.1.0 imported it. Its records equal those of an ordinary commit, and refusing all of those would refuse the remedy, too.
- **`undo`** of an imported merge is not refused, although a tester expected that. It gives the tree of the previous number, as for every change, and keeps both sides, as for every merge.
- **Cost.** One lookup for each parent of a merge, and usually one for a commit of an earlier release.
- **Test.** `cherry_pick_refuses_a_merge_of_git_or_of_resolve`, `cherry_pick_refuses_a_merge_of_git_whose_sides_edit_different_files`, and `test_cherry_pick_refuses_a_merge_that_a_release_imported`, whose last case is expected to fail.
