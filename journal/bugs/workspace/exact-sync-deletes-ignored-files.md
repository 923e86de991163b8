# `sync --exact` and `bisect` deleted ignored files

- **Found by** a model tester of 0.3.0.
- **Symptom.** A sync to a tree without the pattern deleted an ignored file, with status 0. `scripts/bisect` also missed an ignored link to a directory, and an ignored file at a path that was once saved.
- **Cause.** Only the target's ignore files counted. The script guessed the ignored files from the list of saved paths.
- **Fix.** The sync records the ignored entries in the state before it replaces an ignore file, and keeps them until they are gone or `--force` is given. The script asks `status --ignored`.
- **Cost.** One more scan in `sync --exact` without `--force`. Build loops need that option.
- **Test.** `an_exact_sync_keeps_the_files_that_are_ignored_before_or_after_it`, which replaces its inverted form, `an_exact_sync_keeps_an_ignored_file_at_a_saved_path_or_under_an_unsaved_pattern` and `test_bisect.py`.
