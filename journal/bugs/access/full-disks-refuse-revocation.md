# A token that had filled the disks could not be revoked

- **Found by** a model tester, on a real cluster.
- **Symptom.** After saves got 507, `token revoke` failed too, although purges and rule edits worked.
- **Cause.** The record was saved with an empty content, which needs a save's free space.
- **Fix.** The records of tokens, revocations and tag outcomes have no content, like those of restores.
- **Cost.** None. Readers list both forms.
- **Test.** `test_token_that_has_filled_the_disks_is_revoked`.
