# An import reported no conflict of a file with a directory

- **Found by** a model tester, by reading.
- **Symptom.** `import git` exited with 0 although a saved file had the path of an imported directory, or the reverse.
- **Cause.** Only the heads of each path were compared.
- **Fix.** The final listing also goes through `NestedPathFinder`.
- **Cost.** None.
- **Test.** `a_conflict_between_a_file_and_a_directory_is_reported`.
