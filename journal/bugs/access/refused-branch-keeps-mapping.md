# A refused branch kept its mapping of denials

- **Symptom.** A `branch create` that lost a race for its destination, or that a silent site refused, hid files of the winner from the users who were denied its own source.
- **Cause.** The mapping is stored before the branch, so that no node serves a denied file, and nothing removed it.
- **Fix.** A mapping names its attempt. A later record lists attempts that can create no branch, and their mappings do not apply. The loser lists its own, and a winner those of other sources, whose nodes may have died.
  `remove-branch` would not do: it also removes the equal mapping of a concurrent winner. For the same reason an attempt must find its *own* mapping last, not an equal one.
  A refusal counts as final only if no other node may still decide the request, or if the destination is taken. Before, every 400 did, although "the source has no file" can end.
- **Cost.** One more save for a loser. An attempt whose outcome stays unknown is [withdrawn later](failed-branch-keeps-mapping.md).
- **Test.** `test_denial_maps_only_into_a_branch_that_has_won_its_race`, `test_absent_site_is_named_and_blocks_only_a_branch_with_denied_files`
