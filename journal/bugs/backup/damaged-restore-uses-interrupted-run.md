# A damaged restore took the versions of an interrupted run, without their contents

- **Found by** a model tester. The new heads hid intact versions, and `clone` failed.
- **Cause.** After any damage, the restore took every record that remained, because a repair or the second copy appends lost records after the run's end.
- **Fix.** The [temporary catalog](damaged-restore-drops-later-branches.md) gets the records up to that end. Of later ones it gets the purges, those of the second copy, and the changes that the run's own logs number.
- **Test.** The scenario `operator/damaged_restore_uses_interrupted_run`.
