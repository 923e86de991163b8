# `cherry-pick` also applied a merged change

A model tester found this in 0.3.0. It happened to a merge of an unsaved edit that `save` had completed.

- **Cause.** The first parent was the outdated base, an ancestor of the second.
- **Fix.** `cherry-pick` and `undo` ignore a parent that is an ancestor of another. That also covers stored versions.
- **Cost.** One read of the log for each merge in the change.
- **Tests.** `cherry_pick_of_a_merge_omits_the_merged_change`.
