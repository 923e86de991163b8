# `lock` and `edit` exited with 0 without the lock

A model tester found this in 0.3.0. `lock DIR` omitted files that were not synced, and `edit` of a file that is not lockable passed a colleague's lock.

- **Cause.** The directory was expanded from the local state, and the exit status ignored other holders.
- **Fix.** `lock` reads the directory at the number of its grant, and locks again if that adds files. `edit` exits with 3.
- **Cost.** One listing for each locked path that is no known file.
- **Tests.** `a_lock_of_a_directory_covers_its_unsynced_files`, `edit_reports_the_lock_of_a_file_that_is_not_lockable`.
