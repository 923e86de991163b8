# A restarted node forgot a purge, served its content, and kept it in parity for good

- **Found by** simulation seed 750000610862: one of two sites was erased, and the other lost one catalog while a second node was cut off and the third lagged.
- **Symptom.** The emptied node served a content whose purge it had confirmed, until it caught up. Meanwhile it gave that content a stripe, which no later erasure removed. Revocations are read by the same rule.
- **First cause.** Without a quorum of its own site, a node took the records of a quorum at every other site. With two sites that is one site, which may be the erased one.
- **Second cause.** Parity stores a digest of the purges that it has erased, and skips an erasure of the same set. That assumed that a node never forgets a purge. With three sites it still may, if its site has the disk fault and the site that it reaches has missed that purge.
- **Fix.** A single other site counts only with a ready quorum. And no stripe gains a content that has a tombstone on the stripe's disk.
- **Rejected.** Removing the digest at the first new stripe after a start: each start could then read all parity.
- **Cost.** With two sites, a restarted node whose site has no quorum waits until the other site is ready, also for reads by id. Each edit of a stripe looks up its members' tombstones.
- **Tests.** `emptied_replica_beside_an_erased_site_serves_no_purged_content` and `parity_node_that_has_forgotten_an_erased_purge_does_not_cover_its_content_again`.
