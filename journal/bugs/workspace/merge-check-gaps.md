# The check of a merge result had gaps

A model tester found this in the first fix. A head was still dropped if its edit repeated another line or lay beside a stale edit, if the file was then moved, or if a tool wrote the result. With three heads, a tool got conflict markers.

- **Cause.** Lines were compared as sets, a new overlap or an absent file counted as decided, and the tool ran only on the last step.
- **Fix.** `plan/merge_outcome.rs` compares counts and order, against the parent if no earlier text is recorded. It also checks a tool's result. The tool runs on each overlapping step.
- **Cost.** Changing a merged line before the merge is saved needs `resolve --force`.
- **Tests.** `the_loss_of_a_repeated_line_is_found`, `an_adjacent_edit_does_not_hide_the_loss_of_a_clean_merge`, `a_merge_tool_or_a_move_does_not_bypass_the_check_of_the_result`, `a_merge_tool_gets_no_conflict_markers_from_a_third_head`.
