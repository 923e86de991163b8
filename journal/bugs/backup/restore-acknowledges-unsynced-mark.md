# `backup restore` failed with "is not in this restore"

- **Found by** a model, once, on a saturated disk.
- **Symptom.** The restore exited with 1, and its repetition succeeded. One failed `fdatasync` of the mark gave that message in 8 of 8 runs. Syncs that hang for 5, 12 or 35 s did not, and the log of the first failure is gone, so that its cause was the same is not proven.
- **Cause.** The repeated first step found the unsynced mark and acknowledged it. The recovery of the catalog then discarded it. A recovery between a write and its sync could likewise drop acknowledged records.
- **Fix.** A repeated `Mark` or `Unmark` syncs the catalog, and every action fails, to be retried, if the catalog was recovered meanwhile.
- **Cost.** One sync for each node when a restore continues.
- **Test.** `test_restore_continues_after_a_failed_sync`

A model fixer found a second cause, which needs only a slow reply. The client repeats the last step, whose first attempt had removed the marks, and the repetition sent the revocation of the tokens again. A completed restore now skips that (`test_restore_succeeds_if_the_reply_to_its_last_step_is_lost`).
