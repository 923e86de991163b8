# `resolve` of a directory left an unwritten file out of the merge

- **Found by** a model tester, on a real cluster.
- **Symptom.** `merge` could not write a busy file. `resolve .`, run for another file's conflict, removed it from the merge for good.
- **Cause.** Every selected file without its result counted as a decision to leave it out.
- **Fix.** That needs the file's own path, or a conflict of that file.
- **Test.** The scenario `branches/resolve_of_directory_drops_unwritten_merge_result`.
