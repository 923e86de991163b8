# The check for stale edits ended although no editor had written

- **Found by** a model tester.
- **Symptom.** An editor's old buffer removed a colleague's line with status 0, if one of these came between: `undo` or `restore`, saved or not; a saved change of mode; `resolve --into`; or `sync --include` that removed the file and added it again.
- **Cause.** Any save but a merge counted as proof that the editor held the synced version. `undo` turned the check off for all later bytes, and not only its own. `resolve --into` and a removal by `sync` dropped the file's earlier versions from the state.
- **Fix.** The state records the value that a command wrote. Only a save of other content than that or the parent's ends the check. An edit of an unsaved `undo` is compared with the written content first, so a deliberate reversal raises no alarm. The other two paths keep the earlier versions.
- **A gap in that fix.** A second tester added `mv`, which drops the source of a restored file. The written content is now also found in the log of the old path (`a_stale_edit_is_found_after_an_unsaved_restore_and_rename`).
- **Cost.** The first edit after such a step is compared, like one after a sync. A written merge is copied to the cache. A file that `sync` removes keeps its record.
- **Tests.** `a_stale_edit_is_found_after_an_undo_or_a_restore`, `a_stale_edit_is_found_after_a_carried_edit_an_exclusion_or_a_change_of_case`.
- **Two more gaps.** The check did not run without that copy, or over the conflict markers of an `undo`. Without the copy, the edit is now compared with the parent. With markers, it must be closer to an earlier version than to the marked text and to each of its two sides. Either may be a deliberate reversal, so `save` stores nothing and exits with 3
  (`a_stale_edit_over_an_undo_is_refused_with_conflict_markers_or_without_the_cache`, `every_decision_of_the_conflict_markers_of_an_undo_is_saved`).
