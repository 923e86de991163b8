# A buffer from before `resolve` passed if its own edit was the larger one

- **Found by** a model tester, on a real cluster.
- **Symptom.** `resolve` merged a colleague's line into three unsaved ones. The editor then wrote its earlier buffer, and `save` dropped that line with status 0. So it did after conflict markers, a merge tool, or `shelve`, `revert`, `sync` and `unshelve`.
- **Cause.** The record had the old parent, but not the unsaved text that the merge replaced. The user's own lines thus counted as kept parts of the change.
- **Fix.** That text is a further older content in the comparison, as if it had been saved first. It is a file in `.deltastore/unsaved/`, named after the hash of the merge, so the state's format is unchanged and it follows renames.
  `unshelve` keeps the shelved text, if a command has replaced the shelf's base in this workspace. `merge`, `cherry-pick` and `undo` refuse unsaved files, so their input is always a recorded version.
- **Not chosen.** Comparing every replaced unsaved text with the current one would refuse an edit that is redone after `revert`. Comparing with the merged head needs a new field in the record.
- **Cost.** One more local text in the comparison, and on the disk until the file's next replacement or the end of its record.
- **Tests.** `a_buffer_from_before_the_merge_of_a_larger_edit_is_refused`, and the scenario `branches/stale_edit_passes_after_resolve_of_larger_edit`.

**Cost, by a model tester.** In random histories the misses fell from 48 to 0 for plain texts, and from 121 to 24 for similar records. There, 3 of 253 correct saves are now refused, as they already were after a plain `sync`: `branches/second_edit_of_merged_line_is_refused_as_stale` is expected to fail. A kept text can stay in `unsaved/` after `rm`.
