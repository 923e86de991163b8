# One page of a listing scanned all deleted files

- **Found by** a model, from reading the code.
- **Symptom.** A page without `deleted=true` took about 0.3 s for each million deleted files before its end, as measured up to 4 million on a busy machine. At that rate 15 million exceed the timeout of a call between nodes, and each retry starts at the same file.
- **Cause.** Only the listed files counted toward the end of a page.
- **Fix.** A page ends after 65,536 skipped files, so it may be empty, as the API has always allowed. Its cursor says that its path was skipped, because a shallow listing would otherwise omit the rest of that directory.
- **Cost.** One more request for every 65,536 deleted files.
- **Test.** `page_ends_among_many_deleted_files_and_the_next_one_continues_in_their_directory`.
