# `revert` deleted an edited copy that was never saved

- **Found by** a model tester.
- **Symptom.** After `cp`, an edit, and `mv` or `rm` of the source, `revert` of the copy's directory removed the copy and restored the source.
- **Cause.** The state did not tell a copy from a rename, so every copy of a removed file counted as its rename.
- **Fix.** `cp` records its files, `mv` carries that record, and `revert` takes none of them for a rename. An earlier release stored `cp` and `rm` exactly like `mv`. So while a state of such a release has unsaved files with a source, `revert` restores the old path, keeps the edited new one, and says so.
- **Cost.** Two new settings in the state. An edited rename from before the upgrade needs `rm --force` after `revert`.
- **Tests.** `revert_keeps_an_edited_copy_whose_source_is_gone`, `test_revert_keeps_an_edited_copy_of_the_release`.
