# A restore missed a purge of its machine, or applied one of another cluster

- **Found by** models. After restore, purge and a second restore of that backup, the content was served. A purge in a rehearsal cluster with the same git import purged the restored production's content.
- **Cause.** A local purge applied exactly to the backups of its history, and every cluster starts in history 0.
- **Fix.** The purge and the backup record their cluster's id. A purge applies to that cluster's backups of its history, and to those from before it. Without both ids, only the history counts, as before.
- **Wrong first fix.** Any purge in a restored cluster applied to earlier backups. A tester rehearsed a purge on a restored copy, which then entered the production's backup and stopped its runs.
- **Open.** After a recovery into a cluster from a new `cluster init`, a purge cannot be told from such a rehearsal, and does not apply to the old cluster's backups.
- **Tests.** The last three of `tests/system/backup/test_system_records.py`.
