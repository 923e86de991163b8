# `resolve` of a reused path decided the conflict of another file

- **Found by** a model, which read the code and then showed it on a real cluster.
- **Symptom.** After `mv a b` and `mv c a` in an unsaved merge, `resolve a --take theirs` replaced `b`.
- **Cause.** The source's path of a conflict also selected it.
- **Fix.** It does so only if no working file has that path, or if the conflict is one of paths.
- **Test.** `test_a_reused_path_does_not_name_the_conflict_of_the_moved_file`.
