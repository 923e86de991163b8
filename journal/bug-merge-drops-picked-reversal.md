# A merge dropped a cherry-picked reversal

A model tester found this in a workspace with both branches. The model found the same after `resolve --into`.

- **Cause.** A copy from another path counted as a replacement of its parent, so the merge base was too old.
- **Fix.** It replaces its parent only if the two are unrelated, or if its change moves that parent away. It has no cost.
- **Test.** `a_merge_keeps_a_reversal_that_was_picked_from_another_branch`.
