# `cherry-pick` and `undo` took a `resolve --into` for a replacement

- **Found by:** a model tester, before the fault was released.
- **Symptom:** for the change of `resolve old --into new` with a saved edit, `cherry-pick` deleted `new`, and `undo` moved later edits out of it. Both exited with 0.
- **Cause:** the change deletes `old` and copies it onto `new`, so `split_replacements` treated it as `rm new; mv old new`.
- **Fix:** a deletion that merges heads does not count as the source of a move.
- **Cost:** both commands stop at such a change and modify nothing, as they did before the fault.
- **Tests:** the scenarios `cherry_pick_of_resolve_into_deletes_file` and `undo_of_resolve_into_removes_later_edit`.
