# `revert` deleted an edited copy that was never saved

- **Found by** a model tester.
- **Symptom.** After `cp`, an edit, and `mv` or `rm` of the source, `revert` of the copy's directory removed the copy and restored the source.
- **Cause.** The state did not tell a copy from a rename, so every copy of a removed file counted as its rename.
- **Fix.** `cp` records its files, `mv` carries that record, and `revert` takes none of them for a rename. A copy that an earlier release made has no record, and is kept only if its source has several new paths.
- **Cost.** A new setting in the state.
- **Test.** `revert_keeps_an_edited_copy_whose_source_is_gone`.
