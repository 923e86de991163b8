# A backup directory accepted a cluster of another history

- **Found by** a model tester, on 0.3.0.
- **Symptom.** After `--undo-purge`, or after an interrupted run, the next backup exited with 0, and its restore lacked a live file.
- **Cause.** Only the depot logs were compared, not the changes without a number.
- **Fix.** `backup/src/continuity.rs` refuses the directory if the cluster lacks such a change and has another history id, or if the change is a purge. A site that merely lags gets its own message.
- **Cost.** The new log entries of a partition with such changes are read twice.
- **Test.** `test_directory_with_an_undone_purge_without_a_number_is_refused`
