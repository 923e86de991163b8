# On tmpfs, the command after a save hashed the saved files again

- **Found by** a latency measurement with workspaces on tmpfs, where the save of a 118 KB edit took 207 ms.
- **Cause.** There a file is trusted only while its access time is a marker, since a write through a mapping changes no other time. The upload opened the file anew, and its own read cleared the marker: on all three files of a first save, of 1 KB, 600 KB and 20 MB, and on the two smaller ones of the next.
- **Fix.** An upload reads a marked file with `O_NOATIME`.
- **No bug.** Another program's read clears the marker too, and that costs one hash. A read and a new mapping leave the same trace, so ignoring one would miss edits. A benchmark that reads its working files should not keep them on tmpfs. The 207 ms were not measured again, so the share of each cause is unknown.
- **Test.** `a_file_that_was_saved_on_tmpfs_is_not_hashed_again`.
