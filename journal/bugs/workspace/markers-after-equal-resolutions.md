# Two resolutions of one overlap made the whole file overlap

This was a known issue. After two people had resolved one overlap at once, `resolve` wrote markers for later edits that did not overlap.

- **Cause.** The merge base was empty if the common ancestors overlapped.
- **Fix.** The base is their merge, with both sides of each overlap between lines that no head has. So only different decisions overlap again. It has no cost.
  Conflict markers in the base, as git has them, nested wrongly and reached heads through merge tools in the model.
- **Test.** `later_edits_merge_after_concurrent_resolutions_only_if_those_are_equal`.
