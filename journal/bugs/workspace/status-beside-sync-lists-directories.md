# `status` beside a `sync` lists new directories as added (open)

- **Found by** a model tester, on a real cluster.
- **Symptom.** Directories that `sync` has created and not yet filled are shown as added empty directories.
- **Cause.** The second inspection that `status` makes beside another command covers only files.
- **Test.** The scenario `branches/status_beside_sync_lists_new_directories`, an expected failure.
