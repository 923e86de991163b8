# A restore returns content that was purged after the backup

- **Found by** a model tester, in the manual.
- **Symptom.** Backup, purge, loss of every disk, restore: the content is readable again.
- **Cause.** The only records of the purge were on the lost disks.
- **No fix.** A restore reads a backup and a new cluster, and both are byte for byte what they would be without the purge. A copy in `layout.json` or in the operator's directory would survive only some disasters, and would end the recovery from a wrong purge with an older backup. So `purge` asks for a backup, and the restore revokes every other token, so that nobody reads before the operator has repeated the purges.
- **Test.** `test_restore_does_not_serve_a_content_that_was_purged_after_the_backup` is expected to fail.
