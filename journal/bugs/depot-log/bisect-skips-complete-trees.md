# `scripts/bisect` skipped complete trees

- **Found by** a model tester.
- **Symptom.** While a branch elsewhere in the depot was unfinished, it tested nothing and printed every change as a suspect.
- **Cause.** It read `is_incomplete` from `show`, which covers the whole depot.
- **Fix.** It relies on status 3 of its `sync`, which covers the workspace's prefix.
- **Cost.** An incomplete tree is synced before it is skipped.
- **Test.** `test_bisect_ignores_an_unfinished_save_in_another_directory`.
