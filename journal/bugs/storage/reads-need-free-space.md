# Reads and edits failed for lack of temporary space

- **Found by** a model tester, on a data directory with 50 to 60 MiB free.
- **Symptom.** `sync`, `/v1/delta` and `backup create` got 507. After a content disk was added, an edit of a large file failed with "the base of a delta is absent".
- **Cause.** Holders and serving nodes wrote whole encodings to temporary files in the data directory, down to its last byte. So did the copy of a base to another disk.
- **Fix.** Temporary files leave a reserve, and go to a content disk if the data directory is full. Without space, a holder exports a snapshot whose windows it encodes on demand, and the serving node streams the chunks.
- **Cost.** Only on a full node: it sends a snapshot in place of a long computed delta, and encodes and fetches it more than once.
- **Test.** `encodings_are_served_without_free_space`.
