# Save took a new file for an old version

A model tester found this. A new file equal to a deleted version that the workspace never had was called outdated, and `sync` then deleted it.

- **Cause.** `save` identified files by their history also where the workspace had been synced.
- **Fix.** Like `sync`, it does so only outside the synced paths.
- **Cost.** None.
- **Test.** `a_new_file_that_equals_a_version_that_was_never_synced_is_saved`.
