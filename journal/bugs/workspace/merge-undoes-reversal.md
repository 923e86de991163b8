# The next merge undid a reversal by hand

This was a known issue. A user changed back a colleague's lines, `save` stored that as a stale edit, and the next `resolve` brought the lines back.

- **Cause.** An editor that kept the earlier text loaded writes the same bytes, so no client can know the intent. A head that equals its parent adds nothing to a merge.
- **Fix.** If the file equals the earlier version, `save` stores nothing and names `--trust-parents` and `revert`. It has no cost.
- **What remains.** The reversal needs that option (the expected failure `a_merged_line_can_be_changed_back`). With a further edit, it is still saved as a stale one (`a_reversal_with_an_edit_survives_a_merge`), and `save` names `resolve --take`, which keeps it.
- **Why no default fixes that.** The reversal and a stale buffer give the same commands and the same bytes, and need opposite results. `edit` is no evidence, because editors run it on a file that they have loaded already. Asking at every stale edit would refuse saves that the manual promises to store. The present default drops nobody's lines, and exits with 3.
- **Test.** `save_asks_before_it_stores_the_exact_text_from_before_a_merge`.
