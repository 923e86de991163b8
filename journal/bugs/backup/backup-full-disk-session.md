# A backup that began on a full disk could not be restored

- **Found by** a model tester, on 0.3.0.
- **Symptom.** `create` exited with 0, and `verify` then reported a damaged record.
- **Cause.** The catalog logs its session with its first record if the disk was full at the start. A run without new changes named that unlogged session in the manifest.
- **Fix.** Every run ends with a synced record.
- **Cost.** One record for each run.
- **Test.** `test_backup_that_began_on_a_full_disk_is_whole`
