# `--undo-purge` failed for one version that the backup never had

- **Found by** a model tester, on 0.3.0.
- **Symptom.** A file had 20 versions in the backup and one newer; none could be restored.
- **Cause.** The restore demanded every content of the purge.
- **Fix.** It returns those that the backup has, lists the others, and exits with 1. It still refuses a purge of which nothing can return.
- **Cost.** None.
- **Test.** `test_undone_purge_returns_what_the_backup_has_and_lists_the_rest`
