# `sync --change` dropped an unsaved reversal

- **Found by** a model tester.
- **Symptom.** A user removed a line and a file, synced to the change before them, and synced back. Both returned, with status 0.
- **Cause.** A working file that equalled the target took that version as its parent, even an older one, and so counted as unchanged.
- **Fix.** A sync to a fixed tree keeps such a file as unsaved and exits with 3, unless the target's version directly succeeds its parent. `--exact` still discards it.
- **Cost.** No request. An edit that equals a much later version needs `revert` or a plain `sync`.
- **Test.** `an_unsaved_reversal_survives_a_sync_to_the_tree_that_equals_it`.
