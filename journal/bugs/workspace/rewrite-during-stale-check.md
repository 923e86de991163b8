# A file that was rewritten during its check had its stale edit saved

- **Found by** a model tester.
- **Symptom.** An editor wrote its file again while `save` checked it. The earlier, stale content was saved with status 0.
- **Cause.** The check opens the working file again, whereas the commit sends the delta that was encoded while the file was hashed.
- **Fix.** After its comparison, a file must still have the metadata with which it was hashed. Otherwise the save fails, as for any file that changes while it is read.
- **Cost.** One `stat` for each compared file.
- **Test.** `a_file_that_is_rewritten_during_its_check_is_not_saved`.
