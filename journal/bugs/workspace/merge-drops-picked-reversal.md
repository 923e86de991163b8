# A merge dropped a cherry-picked reversal

A model tester found this in a workspace with both branches. The model found the same after `resolve --into`.

- **Cause.** A copy from another path counted as a replacement of its parent, so the merge base was too old.
- **Fix.** An exact copy of a relative, and a move onto an earlier content of the same file, are edits of the parent, unless their change moves that away. It has no cost.
  Taking every move of a relative for an edit lost lines in the model (seeds 1060664 and 1076180, and `a_move_over_a_related_file_is_no_edit_of_that`).
- **Test.** `a_merge_keeps_a_reversal_that_was_picked_from_another_branch`.
