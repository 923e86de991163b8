# `sync --exact` exited with 0 and kept all edits

- **Found by** a model tester of 0.3.0.
- **Symptom.** It happened in every run if a directory with an ignore file had another case on disk.
- **Cause.** Only that ignore file was discarded, the loop saw no progress, and nothing checked the result.
- **Fix.** Only an ignore file with another content goes first. The loop ends when a scan finds nothing to discard; after 8 rounds, the remaining differences give status 3.
- **Cost.** None.
- **Test.** `an_exact_sync_restores_a_respelled_directory_that_has_an_ignore_file`.
