# After new keys, a node refused its own data directory

- **Found by** a model tester.
- **Symptom.** A node that had been rebuilt or added in the current epoch did not start.
- **Cause.** The directory was recognized by its stored epoch, which a node wrote only at a vote or a new epoch.
- **Fix.** The layout's `random_id` suffices. For the clusters of earlier releases, which have none, a node stores the epoch of its layout file when it starts.
- **Cost.** One record.
- **Test.** `test_node_that_was_rebuilt_in_a_later_epoch_starts_with_a_new_secret`

Another tester installed one node with the `layout.json` of the new keys' directory. Its next epoch spread that `random_id`, and every other node refused its data at its next start.
Equal keys now identify a directory whatever its layout id, and so does the id of its stored layout (`test_node_starts_after_another_has_spread_the_layout_id_of_new_keys`).
