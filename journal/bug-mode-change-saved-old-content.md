# A change of mode saved a binary file's old content

- **Found by** a model tester.
- **Symptom.** After `chmod +x` of an outdated binary file, saved or not, `resolve` stored its old bytes over a colleague's edit, with status 0.
- **Cause.** The check for a superseded working file compared the mode too, so the file counted as an edit.
- **Fix.** `resolve` takes the only edit and gives it that mode, as it does for [a change of case](bug-case-rename-saved-old-content.md).
- **Cost.** One more request for each binary file whose own head is resolved.
- **Test.** `resolve_combines_a_change_of_mode_with_the_edit_of_a_binary_file`.
