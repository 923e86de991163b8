# Every merge failed after a damaged restore

- **Found by** a model tester, on a real cluster.
- **Symptom.** After `backup restore --allow-damage`, `merge` of two intact branches failed for good.
- **Cause.** A restored merge named a source number that the restore had lost, and only sources in other depots were checked.
- **Fix.** The replica omits a merge whose source has no such number and digest. The next merge then starts from the earlier base, so the changes of the lost one count as picked.
- **Cost.** One local lookup for each listed merge.
- **Test.** `test_branches_merge_after_a_restore_that_loses_a_merged_number`.
