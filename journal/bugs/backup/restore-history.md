# Nothing recorded that a restore began another history

- **Found by** a model tester, on 0.3.0.
- **Symptom.** A site that rejoined with its old disks ran an undone purge again, or changed tags and past times. An emptied node served an unfinished restore, `backup create` copied one, and a restore whose last reply was lost could not be repeated.
- **Cause.** The only record of a restore was a mark on each node, which its end removed.
- **Fix.** The layout lists each restore with a history id and its completion. A node keeps the id of its data, and requests between histories are refused (`cluster/src/history.rs`). An abandoned site becomes ready by itself, for backups only.
- **Cost.** Membership format 3, up to 9 bytes in each peer request, and two epochs for each restore.
- **Test.** `tests/acceptance/test_restore_history.py`
