# An unreadable lockable file left synced files writable

- **Found by** a model tester of 0.3.0.
- **Symptom.** `sync` exited with 0, and new lockable files were writable, also after the pattern file was readable again.
- **Cause.** The update of permissions was skipped, and nothing repeated it.
- **Fix.** The last valid patterns apply meanwhile.
- **Cost.** None.
- **Test.** `an_unreadable_lockable_file_leaves_no_synced_file_writable`.
