# `sync` overwrote a lost undo of a name's case

- **Found by** a model tester, who also saw that the test's parameter `case` had been deleted.
- **Symptom.** A workspace skipped the rename of `a` to `A`, and a restore lost the rename back. `sync` renamed the file to `A`, and no unsaved work remained.
- **Cause.** Without clocks, the head `A` looked like later work. Equal contents are no conflict, so `sync` adopted it.
- **Fix.** `sync` records the ids of the parents that it skips among the earlier bases, with a reserved storage key, so the encoding is unchanged. If the only head is one of them and differs only in case, the lost version is its rename.
- **Rejected.** Saving a second, equal head: the higher id then decides the spelling. Always renaming: it reverses a colleague's later rename (`test_lost_undo_overrides_no_later_case_or_mode`).
- **Cost.** 26 bytes for each skipped parent.
- **Unknown ancestors.** If a skipped parent is lost too, no recorded version is stored, or 0.3.1 wrote the record, any head may be an ancestor. `sync` took the head's case then. Now the working file keeps its name as an unsaved rename, with status 3, and `revert` takes the head's. That head may also be a colleague's later change of case of an equal content, which a `save` then reverses. Nothing exact was found: the workspace knows the log's digest only at its own position, and reading the log of every file whose parent a sync skips costs a request for each.
- **Test.** `test_sync_keeps_a_lost_undo_of_a_skipped_case_or_mode`, `test_sync_keeps_a_lost_undo_of_a_case_whose_parent_is_lost_too`
