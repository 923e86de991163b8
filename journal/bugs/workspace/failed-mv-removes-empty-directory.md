# A failed `mv` removed an empty directory

- **Found by** a model tester of 0.3.0.
- **Symptom.** If the new directory was not created, because of an error or a kill, the old one was deleted nevertheless.
- **Cause.** The two markers were independent writes, and the directory of a failed write was pruned.
- **Fix.** They are one rename, in the executor and in the recovery.
- **Cost.** None.
- **Test.** `a_failed_mv_keeps_an_empty_directory`, `the_repetition_of_an_interrupted_mv_or_cp_completes_it`.
