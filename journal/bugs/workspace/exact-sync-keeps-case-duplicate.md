# An output that differed only in case stopped the build loop

- **Found by** a model tester.
- **Symptom.** With `makefile` beside the saved `Makefile`, every `sync --exact --force` exited with 1. So it did for an unreadable file, and for an output's ignore file that was a symbolic link.
- **Cause.** The scan reported each as a failure, and not as an entry to remove.
- **Fix.** The files without the recorded spelling are removed, and so is an untracked linked ignore file. One that may be ignored needs `--force`, which also makes files readable.
- **Cost.** None without such an entry.
- **Tests.** `an_exact_sync_removes_an_output_that_differs_only_in_case_from_a_saved_file`, `a_forced_exact_sync_removes_unreadable_files_and_a_linked_ignore_file`.
