# A restore returns content that was purged after the backup

- **Found by** a model tester, in the manual.
- **Symptom.** Backup, purge, loss of every disk, restore: the content is readable again.
- **Cause.** The only records of the purge were on the lost disks.
- **Fix, where the operator's machine survives.** `purge` copies its record into the configuration directory. `backup restore` adds each such record to the backup, as an interrupted run does, so the content is never sent, and `--undo-purge` works as for any purge. A record applies only to a backup of its history that has a purged version: equal bytes in another cluster, a purge in a restored test cluster, and a purge that a restore has undone are ignored.
- **Rejected.** Repeating the request after the restore needs no record, but serves the content in between with `--keep-tokens`, and an interruption there loses the rest.
- **Other survivors.** A later run of the backup has the record already. An abandoned site has it too, but the restored cluster cannot tell a purge that the backup missed from one that the operator undid by choosing an older backup, so applying it would erase what the restore was made for. `backup create` at that site and `backup purge DIR` list its purges for the operator. The same doubt holds for a purge between two restores of one backup. A workspace knows only that a read failed, and has no admin right.
- **No fix** exists for a purge through HTTP or on a lost machine. The restore then reads a backup, a configuration directory and a new cluster that are all byte for byte what they would be without the purge. So `purge` asks for a backup, and the restore revokes every other token, so that nobody reads before the operator has repeated the purges.
- **Cost.** One small file for each purge. To recover from a wrong purge with an older backup, the restore on that machine needs `--undo-purge`.
- **Test.** `test_restore_applies_the_later_purges_of_its_machine_unless_it_undoes_them`, `test_restore_ignores_the_purge_of_equal_bytes_in_another_cluster`. `test_restore_does_not_serve_a_content_that_was_purged_after_the_backup`, which purges through HTTP, is expected to fail.
