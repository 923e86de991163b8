# A branch whose node failed kept its mapping of denials

- **Found by** a model, as the remainder of [the refused branch](refused-branch-keeps-mapping.md).
- **Symptom.** After a `branch create` of unknown outcome, files that were later saved at its destination were denied like those of its source.
- **Cause.** The mapping precedes the branch, and only the failed node would have withdrawn it.
- **Fix.** Every node examines the attempts that it has not seen succeed, about every 5 s. Once the destination has a numbered file and the log has no such branch, no delayed command can create it, and the node withdraws the mapping.
  An attempt from before a restore is left alone: a damaged backup can lose a branch and keep files of it.
- **Rejected.** Completing the branch would create one for a request that got 503. An entry in the depot's log that ends the attempt would also free an empty destination, where the denial hides nothing, for a new kind of entry. Doing the check in each save would put it on the save's path.
- **Cost.** Each node lists each branch once after its start, at its own site. An undecided attempt costs each node two such requests every 5 s.
- **Test.** `test_branch_that_its_failed_node_never_created_maps_no_denial`, `test_branch_with_saves_keeps_its_mapping_while_attempts_are_examined`.
