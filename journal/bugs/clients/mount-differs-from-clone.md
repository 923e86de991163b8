# A mount differed from a clone

- **Symptom.** Lockable files had write bits in a mount. A directory whose files spell it differently had the first file's spelling, not the most common one.
- **Cause.** Both depend on files outside the listed directory: the lockable files above it, and the whole subtree.
- **Fix.** A listing applies the lockable files of its ancestors, and an update lists again whatever a changed one governs. The catalog indexes every spelling that a directory has ever had.
  A page of one level has all files of a subdirectory with several, and the client counts them.
  Changing the clone's rule to the first file, or to the first few, was rejected: one misspelled import would rename a directory in every workspace.
- **Cost.** One lookup for each directory of a change, and one scan for each listed subdirectory; neither was measured. A directory that has ever had two spellings is read whole when its parent is listed, at about 5.5 µs a file unless the page is cached.
  With 100,000 files on tmpfs and a load of 170, mounting and reading one deep file took 0.36, 0.06 and 0.07 s, in that order; the first run was not explained.
- **Later.** [An invalid lockable file](../workspace/invalid-lockable-file.md) had different effects too.
- **Test.** `test_lockable_files_and_mixed_spellings_equal_their_clone`
