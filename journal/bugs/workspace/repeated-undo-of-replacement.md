# A repeated `undo` of a replacement reported a false conflict

- **Found by:** a model tester, before the fault was released.
- **Symptom:** the second `undo` or `cherry-pick` of `rm hero; mv draft hero` reported other edits, and `--on-conflict take` then overwrote or deleted a file.
- **Cause:** the change is split into two edits, and the rename took the restored `hero` for its source.
- **Fix:** `remove_applied_renames` drops a rename whose new path exists and whose old path has the added file already. `convert_sourceless_renames` covers the pick.
- **Cost:** no additional request.
- **Test:** `a_repeated_undo_or_cherry_pick_of_a_replacement_changes_nothing`.
