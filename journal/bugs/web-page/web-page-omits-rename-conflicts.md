# The web page omitted concurrent renames

- **Found by** a model tester.
- **Symptom.** Conflicts was empty after two users renamed a file to different paths.
- **Cause.** The old path has two deletions, which are equal heads.
- **Fix.** `concurrent_deletions=true` lists such files, and the page follows each deletion to its present path.
- **Cost.** Some requests for each such file.
- **Test.** `test_renames_to_different_paths_are_a_conflict`.
