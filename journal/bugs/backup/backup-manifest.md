# A damaged `backup.json` passed `verify`

- **Found by** a model tester, on 0.3.0.
- **Symptom.** A smaller digit in `log_lengths` restored a cluster without a lock, with status 0.
- **Cause.** The file had no checksum.
- **Fix.** Format 2 has a checksum and a second copy. A manifest of format 1 is compared with the catalog instead, until the next run replaces it. That cannot see a smaller length if an interrupted run followed.
- **Cost.** 0.3.0 cannot read the new format.
- **Test.** `test_damaged_digit_of_the_manifest_is_repaired_from_its_copy`, `test_released_backup_restores_whole_and_continues`
