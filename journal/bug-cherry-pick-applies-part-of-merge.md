# `cherry-pick` applied a part of a merge

- **Found by** a model tester.
- **Symptom.** For an imported merge it changed only the files that both sides had edited, with status 0. For the merge that `resolve` saved for a fix, it applied only the colleague's edit.
- **Cause.** A merge has versions only of the files whose histories it joins, and each was taken as an edit of its first parent.
- **Fix.** Both kinds are refused, since the side that is meant is unknown. A merge of equal heads is an ordinary edit. A save that also has other files is still applied, because no other command could pick those. A second tester showed a git merge without any version of several parents, so the import marks a merge's versions with `git_merge`. Earlier releases stored nothing that identifies such a merge.
- **Cost.** One lookup for each parent of a merge.
- **Test.** `cherry_pick_refuses_a_merge_of_git_or_of_resolve`, `cherry_pick_refuses_a_merge_of_git_whose_sides_edit_different_files`; expected to fail: `test_cherry_pick_refuses_a_merge_that_a_release_imported`.
