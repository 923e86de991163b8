# The upgrade dropped a pending lost undo

- **Found by** a model tester.
- **Symptom.** After the upgrade from 0.3.1, `sync` exited with 0 and brought an undone line back.
- **Cause.** 0.3.1 records a lost undo only in the setting `LOST_UNDOS`, which was no longer read. The planned upgrade step, to save lost work first, could not be followed: 0.3.1 lists no unsaved work for such a file.
- **Fix.** Opening the state makes each such file a copy of its parent, as a new loss does, and removes the setting in the same batch.
- **Cost.** One lookup of a setting for each command. The conversion has no log, so the file keeps its parent even if 0.3.1 had yet to compare it with skipped versions.
- **Test.** `test_pending_lost_undo_becomes_unsaved_work`
