# Another program could leave a node without a free byte

- **Found by** model testers, whose cases are in [votes](no-space-for-votes.md), [catch-ups](catch-up-below-reserve.md) and [reads](cut-off-full-site.md).
- **Symptom.** Such nodes could not vote, catch up, or merge the changes that a cut-off site's reads need.
- **Cause.** The reserve binds only the node's own writes.
- **Fix.** The data directory has a ballast file, `reserved-space`, of 2 MiB. If under 1 MiB is free, a vote, a catch-up or such a merge truncates it, and the last two leave half of it for votes and drops. It is released only then, so that the other program does not get it first. It is written again once 64 MiB are free.
- **Cost.** 2 MiB of each data directory, and a `statvfs` for each membership vote.
- **Not fixed.** A node that 0.3.0 has filled never had the space for that file, and a node can miss more than 1 MiB of records. The four expected failures of those entries have no ballast.
- **Tests.** `cut_off_site_that_another_program_has_filled_serves_reads`, `node_that_another_program_has_filled_catches_up_and_stores_its_ballast_again` and `sites_that_another_program_has_filled_agree_on_a_node_and_hand_off_files`.
