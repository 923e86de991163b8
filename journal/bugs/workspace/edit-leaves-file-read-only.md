# `edit` left a file read-only

- **Found by** a model tester of 0.3.0.
- **Symptom.** After a `sync` by root, the user's `edit` exited with 0, and the file was not writable.
- **Cause.** The error of `chmod` was dropped.
- **Fix.** `edit` fails with that error, and releases its new locks.
- **Cost.** None.
- **Test.** `edit_fails_if_the_file_stays_read_only`.
