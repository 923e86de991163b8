# A picked or undone chain of renames moved an edit to another file

- **Found by** a model tester.
- **Symptom.** `cherry-pick` of `mv a b; mv c a`, or `undo` of a swap, left a later edit at its path, in the other file. `restore` of the chain's new path deleted the file.
- **Cause.** These commands knew a rename only by a deletion at its old path, so a reused path counted as an edit.
- **Fix.** Such a replacement is split into a deletion and an addition before renames are paired, and the two writes of its path are joined afterwards. `restore` also accepts a replacement as the end of the old path.
- **Cost.** The files of a chain are downloaded, not moved. After an interruption, a chain needs `revert`.
- **Tests.** `branches/reused_paths.rs`.
