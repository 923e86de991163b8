# A workspace forgot unnumbered changes

- **Found by** a model tester of 0.3.0.
- **Symptom.** A save got a lower number than a change that it had synced, and `sync --exact --change N` kept a file that the tree at N lacks.
- **Cause.** The list of unnumbered changes holds 64. It preferred old entries to new ones, and nothing recorded that it was truncated.
- **Fix.** Numbered changes leave it first, and then the oldest. With a full list there is no checkpoint, so the next sync lists every file.
- **Cost.** One more poll in a sync of a path with over 64 changes.
- **Later.** The list is [no longer truncated](../../decisions/sync-by-difference.md).
- **Test.** `a_save_names_the_latest_change_of_a_directory_that_was_synced_after_many` and `a_numbered_tree_omits_an_unnumbered_change_that_preceded_many_others`.
