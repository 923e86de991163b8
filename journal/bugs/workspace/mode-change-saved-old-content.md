# A change of mode saved a binary file's old content

- **Found by** a model tester.
- **Symptom.** After `chmod +x` of an outdated binary file, saved or not, `resolve` stored its old bytes over a colleague's edit, with status 0.
- **Cause.** The check for a superseded working file compared the mode too, so the file counted as an edit.
- **Fix.** `resolve` takes the only edit and gives it that mode, as it does for [a change of case](case-rename-saved-old-content.md).
- **Cost.** One more request for each binary file whose own head is resolved.
- **Test.** `resolve_combines_a_change_of_mode_with_the_edit_of_a_binary_file`.

## Four gaps in that fix

A tester of the fixes found these. Each ended with status 0.

| symptom | cause | fix |
|---|---|---|
| The other head replaced the user's saved edit, if a change of mode or case followed that | The own head was compared only with its parent | Every version since the merge base must have one content |
| An edit that was written while `resolve` ran was overwritten | A change of mode turned off the check for unsaved content, also for a later observation of the file | It does so only while the mode is the only change |
| After `resolve --into`, the old content replaced the edit of a renamed file | The search ignored copy sources | It uses the ancestry of a merge |
| A third user's unchanged file replaced the edit, if a head had changed only the case | Only the file's own parent could be omitted, and any equal head made the file current | Every such head is omitted, and its spelling kept. If the equal head undid its own edits, `resolve` asks for `--take` |

- **Cost.** `resolve` reads the history of each binary file whose heads differ, instead of one version.
- **Tests.** `resolve_keeps_an_edit_that_precedes_a_change_of_mode_or_case`, `resolve_keeps_an_edit_that_is_written_after_it_found_a_change_of_mode`, `a_change_of_mode_or_case_does_not_replace_the_edit_of_a_renamed_file`, `an_unchanged_file_is_not_the_result_because_a_head_equals_it`.
- **A regression.** The next tester found that a copy counted as a rename, so `resolve` replaced the variant that the user had chosen with a colleague's. A head from another path is now unedited only if neither side made a copy since the merge base (`resolve_keeps_the_binary_variant_that_the_user_chose`).
