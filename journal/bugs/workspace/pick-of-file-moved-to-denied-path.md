# The pick of a rename did nothing after a move to a denied path

- **Found by** a model tester.
- **Symptom.** `undo` and `cherry-pick` exited with 0 and changed nothing.
- **Cause.** The user sees only the deletion of such a move, and the rename of a deleted file counts as applied.
- **Fix.** A rename or deletion is refused if the file left its path in a change with unreadable versions. That includes a real deletion in such a change, which looks the same.
- **Cost.** None.
- **Test.** `test_undo_and_pick_refuse_a_rename_of_a_file_that_moved_to_a_denied_path`.
