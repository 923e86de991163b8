# `undo` missed a file whose old path got a new file in the same save

- **Found by** a model tester.
- **Symptom.** It changed nothing and exited with 0, although the renamed file still had the edit.
- **Cause.** Such a save is stored like a copy and an edit of the original, so `undo` stayed at the old path.
- **Fix.** If the edit left the file in the change that copied it, `undo` applies to the copy. That also works for stored histories. A copy whose original kept the edit stays as it is.
- **Cost.** A file that needs a merge is read twice.
- **Test.** `undo_follows_an_edit_that_left_its_path_in_a_copy`.
