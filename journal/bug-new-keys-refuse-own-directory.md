# After new keys, a node refused its own data directory

- **Found by** a model tester.
- **Symptom.** A node that had been rebuilt or added in the current epoch did not start.
- **Cause.** The directory was recognized by its stored epoch, which a node wrote only at a vote or a new epoch.
- **Fix.** The layout's `random_id` suffices. For the clusters of earlier releases, which have none, a node stores the epoch of its layout file when it starts.
- **Cost.** One record.
- **Test.** `test_node_that_was_rebuilt_in_a_later_epoch_starts_with_a_new_secret`
