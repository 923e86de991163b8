# A reverted restore ended the check for stale edits

A model tester found this. After `sync`, `restore` or `undo`, and `revert`, a stale edit hid a colleague's work.

- **Cause.** The restore cleared the record of which versions an editor may hold.
- **Fix.** It only suspends the check, and `revert` resumes it.
- **Cost.** None.
- **Test.** `a_stale_edit_is_found_after_a_reverted_restore_or_undo`.
