# A backup without two sites was reported as complete

- **Found by** a model tester, in the manual.
- **Symptom.** `backup create` printed a warning and "complete", and exited with 0 without the saves that only those sites held.
- **Cause.** The silent sites were no part of the result, and a leaving site was not asked at all.
- **Fix.** The manifest records them, and `create`, `verify` and `restore` name them and exit with 1. The run is still stored and restorable, because the last surviving site needs a backup most. An abandoned site asks no other.
- **Cost.** One optional field in `backup.json`.
- **Test.** `test_backup_without_two_sites_is_incomplete_until_one_returns`
