# `resolve --into` left a colleague's content in the user's working file

- **Found by** a model tester.
- **Symptom.** Ann renamed and edited a binary file that Bob had edited. She followed both hints, the second of which says "keep the working file". That kept Bob's edit and dropped hers, with status 0.
- **Cause.** `--into` saves the moved edit through the working file at the new path, also if it only becomes a second head there.
- **Fix.** If the moved edit was not the user's working file, and the two heads cannot be merged as text, the new path gets its earlier version back.
- **Cost.** One more download in that case. The state has a new setting, with which a repetition completes a killed command.
- **Test.** `resolve_keeps_the_own_binary_edit_after_resolve_into`.

The same tester saw that a refused `--into`, as for a mistyped path, had already written the colleague's edit to the old path. The destination is now checked before that write too, for two more requests (`a_refused_resolve_into_changes_no_working_file`).
A second tester found that such a run also left the recorded version outdated, so that the repetition replaced the user's edit after all. Each repetition now records the present parent (`resolve_keeps_a_binary_edit_that_was_saved_between_two_runs_of_resolve_into`).
The fix had also recorded the moved edit as a version that an editor may hold, so a merge by hand that started from it was refused as stale. It no longer does (`resolve_accepts_a_binary_merge_that_starts_from_the_moved_edit`).
