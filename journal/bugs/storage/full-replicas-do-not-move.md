# Replicas did not move off full nodes that had fallen behind

- **Found by** a simulation seed with a full site of one node.
- **Symptom.** `node add` and `node remove` never ended if the old replicas lacked more records than a handoff of contents made room for.
- **Cause.** A move waited until a majority of the old replicas had copied from every site, too.
- **Fix.** A step replaces or adds one replica, so the joiner and the rest of any old majority are a new majority. Only the joiner must copy, unless the partition loses a replica without a successor.
- **Cost.** None.
- **Tests.** `only_replica_moves_off_a_node_that_is_too_full_to_merge` and `three_replicas_move_off_nodes_that_are_too_full_to_merge`.

## A full site could not shrink below three nodes

- **Found by** reading, and then by a scenario in which one node replaces three.
- **Cause.** The set went from three replicas to one through a set of two, whose full, draining member had to copy. A step toward a survivor also went on after that node was drained too.
- **Fix.** Only one member of a set of two copies. Every quorum of that set has both, and a restarted member catches up from the other sites, as a single replica does. A step is aborted once its set has no planned replica. Removing both surplus replicas in one step was tried first, but broke the rule that an epoch changes one replica.
- **Cost.** None. A site still cannot shrink to a node that is too full to hold its catalog.
- **Test.** `one_node_replaces_three_that_are_too_full_to_merge`.
