# A delta against a purged version disclosed its bytes

- **Found by** a model tester, who read the code and then asked a node with a full disk for such a delta.
- **Symptom.** After a confirmed purge, a reader got 19,968 of 20,000 purged bytes as the differences in a delta, until the holder had erased the content.
- **Cause.** Downloads checked their target and its stored ancestors for purges, but not the base that the client names.
- **Fix.** The serving node and the holder both ignore a purged base. All deltas, chunks, batched reads and backup exports pass that one request.
  Uploads and signatures already refused such a base, and a proxy sends only whole contents.
- **Cost.** One lookup in memory at each of the two nodes.
- **Limit.** A reply that began before the purge goes on. If nobody reads it, the write timeout of 60 s releases its unnamed file.
- **Test.** `purged_base_that_awaits_its_erasure_is_the_base_of_no_reply`.
