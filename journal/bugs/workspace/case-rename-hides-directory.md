# A change of case hid a directory

- **Found by** a model tester of 0.3.0.
- **Symptom.** On Linux, `sync` exited with 0 and left an entry under a temporary name. Every later command failed.
- **Cause.** Any entry at the new spelling was taken for a case-insensitive volume, and the error of the second rename was dropped.
- **Fix.** An entry with exactly that name refuses the rename, and the failure is reported.
- **Cost.** One directory listing for such a rename.
- **Test.** `a_change_of_case_that_another_entry_blocks_hides_no_file`.
