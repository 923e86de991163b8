# `resolve` discards a saved undo after a rebuild of the state

- **Found by** a model tester, on a real cluster.
- **Symptom.** The advised `save PATH` conflicts, and the advised `resolve` exits 0 and restores the undone line.
- **Cause.** The parent of the save is the old version that the file equals, so the merge sees no edit on that side.
- **Fix.** `resolve` refuses a text merge if one side has a copy of the merge base whose parent is that base, and names `--take` and `--force`. Nothing shows which later versions the user undid, so saving it on the head could drop an unseen edit.
- **Exception.** A lost version that was saved again after a restore has the same shape, and its own rule. The first fix refused its merge too, which `test_sync_keeps_a_lost_undo_of_an_edit_that_is_saved_again` showed.
- **Test.** The scenario `branches/resolve_discards_saved_undo_of_rebuilt_workspace`.
- **Regression.** A tester showed that `resolve` itself saves that shape if a merge equals the only head, and later refused disjoint edits. That is open: `test_resolve_merges_across_a_version_that_repeats_its_parent` is an expected failure.
- **Undone attempt.** For a while, an undo also needed an earlier successor of its base. A model tester showed that this dropped an undo if the clocks of two nodes differed, or if the successor was a rename. A false refusal loses nothing, so the condition is deleted. The scenarios are `branches/resolve_discards_saved_undo_with_clock_skew` and `branches/resolve_discards_saved_undo_across_rename`.
- **Shelves.** A shelf of such an unsaved undo changed nothing. `shelve` now leaves the file out, names it and exits with 3: `test_shelve_names_an_old_version_of_a_rebuilt_state`.
- **Open.** If `resolve` repeats a head that already has an unshown successor, the refusal remains. One of 10,000 new seeds showed it: the expected failure `resolve_merges_across_a_repetition_of_an_outdated_head`.
