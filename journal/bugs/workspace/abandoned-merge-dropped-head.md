# An abandoned merge still dropped the other head

A model tester found this in 0.3.0. After the markers were undone in an editor, any later `save` named the other head as a parent, even after `revert`.

- **Cause.** Any text without markers counted as a decision, and only a write removed the record of the merge.
- **Fix.** `revert` removes the record. A text counts as a decision only if it has the merged edits that overlap nothing.
- **Cost.** Saving a decided merge reads its heads and bases again. Dropping an edit that overlaps nothing needs `resolve --force`.
- **Tests.** `the_text_from_before_a_merge_is_no_decision`.
