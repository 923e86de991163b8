# A killed `undo` could not be repeated

- **Found by** a model tester of 0.3.0.
- **Symptom.** The repetition refused a file that the first run had merged.
- **Cause.** The merged text counted as the user's unsaved edit.
- **Fix.** A file that equals the merge is accepted. For one that was also renamed, the merge starts from the parent of its old path.
- **Cost.** None.
- **Test.** `the_repetition_of_an_interrupted_undo_completes_it`, `test_killed_undo_of_an_edited_rename_can_be_repeated`.
