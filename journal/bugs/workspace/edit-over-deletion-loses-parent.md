# An edit that was resolved over a deletion lost its ancestors

- **Found by** seed 6123570 of `other_programs_and_reused_paths_lose_no_edit`.
- **Symptom.** An unsaved `undo` was resolved over the deletion of a rename. A later merge with the renamed file brought the undone line back.
- **Cause.** The version's only parent was the deletion, through which ancestry does not pass. It then matched the version from before the line by content.
- **Fix.** The working file's parent is a parent too, as if the edit had been saved first.
- **Cost.** None.
- **Test.** `an_unsaved_edit_that_is_resolved_over_a_deletion_keeps_its_parent`.
