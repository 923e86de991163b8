# Renaming a directory exposed its ignored files

- **Found by** a model tester of 0.3.0.
- **Symptom.** After `mv client app`, the next `save` in every workspace stored the keys that `client/.deltastoreignore` had listed.
- **Cause.** The ignore file moved, and the ignored files stayed.
- **Fix.** The executor keeps the patterns of such a file in the state while the old directory exists.
- **Cost.** One more record in the state.
- **Test.** `the_ignored_files_of_a_renamed_or_deleted_directory_stay_ignored`.
