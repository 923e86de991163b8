# A third node stopped a site that had a full node

- **Found by** simulation seed 2000000000003, once [a shorter scrub interval](../storage/scrub-wait-exceeds-timeout.md) changed its schedule. By reading, 0.3.1 and 906e3bd2 have the same rule.
- **Symptom.** Site a had two nodes, and a1 was full. After `node add` of a3, the site had no quorum and a1 handed nothing off. With two sites, no further membership change was agreed.
- **Cause.** One replica grows to three through a set of two, and the hash chose the joiner: {a2} to {a2, a1}. Every quorum of that set needs a1, which could not copy the partition.
- **Fix.** The latest node joins first: {a2}, {a2, a3}, {a2, a3, a1}. The last step can still wait for space at a1, but a2 and a3 are a quorum, so saves, handoffs and membership changes continue. The final placement is the same.
- **Rejected, by reading.** Beginning no move onto a full node. A node can be above its catalog's reserve and still lack the space for a partition, so that rule needs the partition's size, which no node reports. It would also stop the site's other moves.
- **Fixed later.** A move of a single replica to a full node still took the quorum; see [learners](joiner-without-records-stopped-site.md).
- **Tests.** `site_keeps_its_quorum_while_it_grows_to_three_replicas_with_a_full_node`.
