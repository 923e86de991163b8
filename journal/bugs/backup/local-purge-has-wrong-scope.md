# A restore missed a purge of its machine, or applied one of another cluster

- **Found by** models. After restore, purge and a second restore of that backup, the content was served. A purge in a rehearsal cluster with the same git import purged the restored production's content.
- **Cause.** A local purge applied exactly to the backups of its history, and every cluster starts in history 0.
- **Fix.** A purge in a restored cluster also applies to backups from before it. One in a cluster that was never restored applies only to that cluster's backups, if both record its id.
- **Open.** A rehearsal in a cluster that was restored from the production's backup cannot be told from a real purge. The restore names it, and `--undo-purge` leaves it out.
- **Tests.** The last two of `tests/system/backup/test_system_records.py`.
