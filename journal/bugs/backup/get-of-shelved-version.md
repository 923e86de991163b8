# `backup get` could not read a shelved version

- **Found by** a model tester.
- **Symptom.** It reported 0 versions, although the backup held the content.
- **Cause.** It searched only the log of the path. A shelved version is stored under a reserved path.
- **Fix.** If that log has no match, it searches the shelves, also the deleted ones, for that target.
- **Cost.** A scan of the shelved files in that case.
- **Test.** `backup/test_shelves.py`.
