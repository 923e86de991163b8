# `sync --exact --force` failed on an ignored directory

- **Found by** a model tester.
- **Symptom.** It exited with 1 on every run if an ignored directory had the path of a file of the target, or an ignored file that of a directory.
- **Cause.** Only files that the scan lists were discarded, and it skips ignored ones.
- **Fix.** After a failed write, the colliding files are named as `ignored`, or removed with `--force`. A directory with `.git`, a workspace or an open file stays.
- **Cost.** None.
- **Test.** `only_a_forced_sync_discards_ignored_files_that_collide_with_the_target`.
