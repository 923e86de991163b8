# A resumed upload was saved with a part of its bytes

A model tester found this in 0.3.0. After a pause of one node, a save without the hash got 201 for 2 MiB of 6. A repeated creation gave empty versions, and `DELETE` gave 204 while the upload existed.

- **Cause.** A silent node counted as one without the upload, so the site created a second with the same id. A save took the nearest.
- **Fix.** Every request asks all nodes. Only creation goes on without a reply. A save without the hash needs all replies, exactly one upload, and no node that may have lost another since this one was created or reached its `size`. Nodes report durations, so clocks need not agree. Other appends do not renew an upload, because a resumed node processes old requests. `size` stays a hint, as documented.
- **Cost.** One round trip in the site for a request that continues a local upload. A save without the hash gets 503 while a node is silent, and 404 after a restart of any node of the site.
- **Tests.** `test_superseded_upload_is_never_saved`, `test_upload_is_saved_while_a_node_is_silent`, `test_concurrent_creations_give_one_upload`.

A second tester still got a truncated save in two ways. An interrupted discard of duplicates left the shortest, so that one now goes first. A node that was removed as
dead counted neither as silent nor as a loss, and now counts as a loss. The scenarios `interrupted_discard_saves_truncated_upload` and `dead_node_removal_saves_truncated_upload` show them.

The hash is now required, which replaced every rule for a save without it; see `delayed-save-of-upload.md`.
