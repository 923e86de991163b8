# An edit that keeps all metadata is missed

A model found this by reading the code. It is open.

- **Symptom.** `status` and `save` omit a file whose bytes changed while its size, inode, modification time and change time did not.
- **Reach.** A program cannot set the change time on a POSIX volume, and writes through mappings are [handled](../../decisions/working-files.md#edits-that-change-no-metadata). So it takes a volume without that time, such as exFAT, or a program that resets it on Windows.
- **Why it has no fix.** The edited and the unchanged file differ only in their bytes, so a correct check must read every file in every `status`: 200 s for 100 GB at 500 MB/s. A sample of blocks misses small edits, and a watcher misses what happens while it does not run.
- **What holds.** The edit is never destroyed, because each file is hashed before it is replaced or removed. A named or open file is always hashed.
- **Test.** The expected failure `an_edit_that_keeps_all_metadata_is_found`.
