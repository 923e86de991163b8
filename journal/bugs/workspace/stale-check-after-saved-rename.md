# A saved rename ended the check for stale edits

A model tester found this. A stale edit at the new path hid a colleague's work.

- **Cause.** The earlier versions stayed with the old path.
- **Fix.** `save` and `sync` record them for the new path until its next save. A stale edit is saved as a copy of its version, which makes a conflict. A further rename takes the record along.
- **Cost.** The state has a new setting, and the first edit after a rename may download earlier versions.
- **Tests.** `a_stale_edit_is_found_after_a_saved_rename`, `a_stale_edit_is_found_after_two_saved_renames`.
