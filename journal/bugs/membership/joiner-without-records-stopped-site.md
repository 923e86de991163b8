# A new node stopped a site of one or two nodes until it had copied the catalog

A model found it, by reading the code, and showed it on real processes. [A full joiner](full-joiner-stops-site.md) is its worst case.

**Symptom.** After `node add` of a third node, heads and saves at the old nodes got 503: for 4 s with 1.2 million versions. If the joiner lacked the space, the site stayed without a quorum.

**Cause.** Every quorum of a next set of one or two replicas needs the joiner, and the move began as soon as that answered a ping.

**Fix.** Such a joiner first copies its partitions as a learner, twice, with the catalog pass of an audit, and again every 5 s until the move begins. It is in no quorum until then.

**What a tester then found.** A joiner of a set of three was no learner. If it was too small, its move never ended, which blocked `node remove` and `site rejoin` at every site; an upgrade starts such moves where `holds_catalog` is false.
And a learner filled its disk down to the reserve, although the saves of its own partitions need it. Now the first step waits for all planned joiners, and a learner with partitions of its own stops when its disk counts as full.
Such a site keeps one replica and stays pending until that node grows or is removed. The learner keeps what it has copied, so its saves have 48 MiB left.

**Cost.** Those moves begin two passes later. Requests still wait for the joiner's last catch-up, which takes a WAN round trip and the changes of a few seconds.

**Tests.** `small_site_serves_saves_while_a_new_node_copies_the_catalog`, and `site_keeps_its_quorum_while_it_shrinks_to_a_full_node`, which was an expected failure. For the later finds: `learner_that_is_too_small_keeps_its_own_partitions_writable_and_blocks_no_other_change`.
