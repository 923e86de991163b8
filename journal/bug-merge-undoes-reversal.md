# The next merge undid a reversal by hand

This was a known issue. A user changed back a colleague's lines, `save` stored that as a stale edit, and the next `resolve` brought the lines back.

- **Cause.** An editor that kept the earlier text loaded writes the same bytes, so no client can know the intent. A head that equals its parent adds nothing to a merge.
- **Fix.** If the file equals the earlier version, `save` stores nothing and names `--trust-parents` and `revert`. It has no cost.
- **What remains.** The reversal needs that option (the expected failure `a_merged_line_can_be_changed_back`). With a further edit, it is still saved as a stale one.
- **Test.** `save_asks_before_it_stores_the_exact_text_from_before_a_merge`.
