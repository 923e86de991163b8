# After a restore, `save` omitted the lost work

- **Found by** a model tester of 0.3.0.
- **Symptom.** `save` said "No unsaved changes" about versions that no site had, and `rm` deleted their only copy.
- **Cause.** Only `save` and `sync` looked for a restore, and `save` only by the number of the last sync, which may precede the backup.
- **Fix.** The state keeps the newest version that the workspace has saved or seen. `save`, `rm`, `undo`, `cherry-pick` and `status --remote` look it up, and check every file if it is gone. That needs no history id, so it also works for copied disks.
- **Cost.** A save sends one more concurrent request, and syncs the state once more. The other commands take one more round trip, and `rm` waits up to 5 seconds for a silent node.
- **Test.** `versions_that_were_lost_after_the_last_sync_are_found_without_a_sync`.
