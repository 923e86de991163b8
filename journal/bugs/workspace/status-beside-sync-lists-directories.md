# `status` beside a `sync` lists new directories as added

- **Found by** a model tester, on a real cluster.
- **Symptom.** Directories that `sync` has created and not yet filled are shown as added empty directories.
- **Cause.** The second inspection that `status` makes beside another command covers only files.
- **Fix.** It also drops an added empty directory above a write that the running command has recorded.
- **Test.** The scenario `branches/status_beside_sync_lists_new_directories`.
