# `save` skipped an edited unshelved file that a pattern ignores

- **Found by** a model tester, on a real cluster.
- **Symptom.** After an edit or `deltastore mv` of such a new file, `save` exited 0 without it.
- **Cause.** `ADDED_FILES` exempted a path from the patterns only while it had the written content, and did not follow a move.
- **Fix.** The record follows `mv`. An edit cannot be told from [a private file at that path](shelved-additions-are-untracked.md), so `save` and `shelve` store nothing and exit with 3.
  A command that names the file stores it. `revert` and `sync --exact` leave it as an ignored file.
- **Rejected.** A warning, which was the first fix, still saved the change without the file. Similarity would publish a template into which a secret was typed.
- **Tests.** `test_save_refuses_an_edited_unshelved_file_that_is_ignored`, and the scenario `branches/save_skips_edited_unshelved_file`, which now demands every file.
- **Later.** A tester showed that a refused `revert`, or a `switch`, still dropped the record. Both now keep it: the scenario `branches/save_omits_edited_unshelved_file`.
