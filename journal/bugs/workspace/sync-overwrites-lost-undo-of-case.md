# `sync` overwrote a lost undo of a name's case

- **Found by** a model tester, who also saw that the test's parameter `case` had been deleted.
- **Symptom.** A workspace skipped the rename of `a` to `A`, and a restore lost the rename back. `sync` renamed the file to `A`, and no unsaved work remained.
- **Cause.** Without clocks, the head `A` looked like later work. Equal contents are no conflict, so `sync` adopted it.
- **Fix.** `sync` records the ids of the parents that it skips among the earlier bases, with a reserved storage key, so the encoding is unchanged. If the only head is one of them and differs only in case, the lost version is its rename.
- **Rejected.** Saving a second, equal head: the higher id then decides the spelling. Always renaming: it reverses a colleague's later rename (`test_lost_undo_overrides_no_later_case_or_mode`).
- **Cost.** 26 bytes for each skipped parent. If that parent is lost too, or an earlier release synced the file, `sync` still only names the file and takes the head's case.
- **Test.** `test_sync_keeps_a_lost_undo_of_a_skipped_case_or_mode`
