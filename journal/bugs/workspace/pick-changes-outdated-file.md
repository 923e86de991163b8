# `undo` and `cherry-pick` changed an outdated file

- **Found by** a model tester.
- **Symptom.** Both exited with 0, and the next save made a second head.
- **Cause.** The check of the heads was skipped for a file with the content that the change starts from.
- **Fix.** Both check every file. `unshelve` keeps the exception, so that a workspace at the bases of a shelf gets its files exactly.
- **Cost.** One read of the heads for each picked file.
- **Test.** `test_outdated_picks.py`.
