# A backup failed on a volume without directory `fsync`

- **Found by** a model tester, with a library that emulates such an SMB share.
- **Symptom.** `backup create` stopped with `EINVAL`, while a workspace on the same volume worked.
- **Cause.** A backup opened its directory as a node does.
- **Fix.** A backup ignores `EINVAL` and `ENOTSUP` from that call. A node still refuses such a volume, because its acknowledgements rely on the call.
- **Cost.** After a power cut of such a server, the last run may be damaged; `backup verify` finds that.
- **Test.** `test_backup_works_on_a_volume_that_cannot_sync_a_directory`.
