# `undo` skipped a version that was an unmerged head

- **Found by** a model tester.
- **Symptom.** It reversed the change's other files and exited with 0. The next `resolve` merged the bad lines in.
- **Cause.** A file counted as synced if its parent was any of the heads. It lacked the undone lines, so they seemed to be reversed already.
- **Fix.** `undo` refuses a file if a head descends from the undone version and its parent does not.
- **Cost.** The logs of a file with a conflict are read.
- **Test.** `undo_refuses_a_change_whose_version_is_not_merged`.
