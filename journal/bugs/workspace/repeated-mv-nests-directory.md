# A repeated `mv` split a directory

- **Found by** a model tester of 0.3.0.
- **Symptom.** After a killed or partly failed `mv old new`, the same command put the remaining files in `new/old/`, with status 0. `cp` has the same cause.
- **Cause.** The destination existed by then, so it was taken for the parent directory.
- **Fix.** The state records the files of a transfer until all are written. The same arguments complete it, if it is still partly applied.
- **Cost.** One more sync of the state for a transfer of several files.
- **Test.** `the_repetition_of_an_interrupted_mv_or_cp_completes_it`, `a_reverted_mv_is_not_resumed`.
