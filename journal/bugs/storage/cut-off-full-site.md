# A cut-off site with three full replicas failed reads

- **Found by** a model's review of the repairs of full replicas.
- **Symptom.** Heads and listings got 503, although each node had 16 MiB free.
- **Cause.** Each replica lacked another change, and only a replica at another site could merge them.
- **Fix.** If no replica includes a quorum, one merges them into the part of its reserve that a catch-up may use, which would need the same changes.
- **Cost.** Concurrent saves can use that space during the merge.
- **Not fixed.** Without any free byte, no replica can hold the merged state, and a listing's cursor is a position in one replica's log.
- **Tests.** `cut_off_site_that_saves_have_filled_serves_reads`, and the expected failure `cut_off_site_without_a_free_byte_serves_reads`.
