# `sync` deleted a new file that equalled an old version

- **Found by** a model tester of 0.3.0.
- **Symptom.** An unsaved empty file vanished after a colleague had added and deleted one at its path.
- **Cause.** Every sync matched untracked files with old versions by content, which only a rebuilt state needs.
- **Fix.** The state records the paths that were synced to the heads, and a file there without a parent is new.
- **Cost.** One more record in the state.
- **Test.** `a_new_file_that_equals_an_old_version_survives_a_sync`.
