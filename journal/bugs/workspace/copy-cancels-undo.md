# A copy of an old version gave its original a wrong parent

- **Found by** a tester of the fixes; 0.3.0 did not have it.
- **Symptom.** A save of such a copy with an `undo` of the original called the copy stale and gave the original an old parent. `resolve` then brought the undone change back.
- **Cause.** `undo` gives the original a source, so the check for stale edits took it for a replacement, and the copy for its rename.
- **Fix.** A copy in `COPY_SOURCES` is no rename while its original's path has a file and is not removed.
- **Cost.** A save reads one more setting.
- **Test.** `tests/scenarios/copy_of_old_version_cancels_undo.py`.
