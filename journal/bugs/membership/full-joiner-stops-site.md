# A third node stopped a site that had a full node

- **Found by** simulation seed 2000000000003, once [a shorter scrub interval](../storage/scrub-wait-exceeds-timeout.md) changed its schedule. By reading, 0.3.1 and 906e3bd2 have the same rule.
- **Symptom.** Site a had two nodes, and a1 was full. After `node add` of a3, the site had no quorum and a1 handed nothing off. With two sites, no further membership change was agreed.
- **Cause.** One replica grows to three through a set of two, and the hash chose the joiner: {a2} to {a2, a1}. Every quorum of that set needs a1, which could not copy the partition.
- **Fix.** The latest node joins first: {a2}, {a2, a3}, {a2, a3, a1}. The last step can still wait for space at a1, but a2 and a3 are a quorum, so saves, handoffs and membership changes continue. The final placement is the same.
- **Rejected, by reading.** Beginning no move onto a full node. A node can be above its catalog's reserve and still lack the space for a partition, so that rule needs the partition's size, which no node reports. It would also stop the site's other moves.
- **Not fixed.** The rule assumes that the latest node has space. A move of a single replica to a full node, as after `node remove` at a site of two, still takes the quorum until that volume grows.
- **Tests.** `site_keeps_its_quorum_while_it_grows_to_three_replicas_with_a_full_node`, and the expected failure `site_keeps_its_quorum_while_it_shrinks_to_a_full_node`.

**A fix that is not applied.** `experiments/learners/learners.patch` lets a joiner of a small replica set copy as a learner first. With it this bug's test passes, and so did 1,083 of 1,084 seeds; the other was a late error of `verify`.
Its timing makes `added_node_relieves_a_node_that_is_too_full_to_catch_up` meet [another open bug](../storage/index-flush-takes-freed-space.md), which must be fixed first.
