# A file with many heads broke its depot's listings

- **Found by** a model tester.
- **Symptom.** With 16,800 large heads, `/v1/list` and `/v1/tree` gave 503 at nodes without a replica.
- **Cause.** A page holds all heads of a file, and exceeded the 64 MiB of a message.
- **Fix.** A replica sends 512 heads of a file and the ids of the others, which the caller looks up in batches. A tree looks up each shared parent once, not once for each head.
- **Cost.** Those lookups.
- **Test.** `page_with_20_000_large_heads_fits_in_a_message` and `test_every_node_lists_the_heads_that_a_replica_sends_as_ids`.
