# `backup purge` left the bytes of a lost record

- **Found by** a model tester.
- **Symptom.** After damage to the content log of a backup, `backup purge --yes` exited with 0 while a file still held a purged content.
- **Cause.** It erased only the contents in the index. A damaged record is not there after a rebuild, and `backup verify` ends without storing its list of the large files that have lost their records.
- **Fix.** After a loss, each purge without a tombstone counts as unerased. Every erasure also removes the large files without a record.
- **Cost.** `backup purge --yes` reads the whole content index.
- **Test.** `test_purge_erases_a_content_whose_record_is_lost`.
