# A restore omitted contents whose records a backup had lost

- **Found by** a model tester, with a fuzzer of damaged backups.
- **Symptom.** A copy with a truncated content log stopped the restore, and an intact copy then finished it with status 0 and without those contents. With `--allow-damage`, the lost empty content of a token's record was sought without end, and failed every new backup.
- **Cause.** Progress was withheld only for contents that failed to rebuild, and absent ones were never listed. Both copies have one restore id. No command can purge or save a token's record.
- **Fix.** The restore first lists the absent contents, and stores no progress if there is one or if a record is lost. It sends an empty content without the backup.
- **Cost.** One more scan of the backup's catalog, with one index lookup for each version. An interrupted restore of such a backup starts over.
- **Test.** `test_intact_copy_sends_the_contents_that_a_refused_copy_lacked`, `test_restore_needs_no_empty_content_of_the_backup`
