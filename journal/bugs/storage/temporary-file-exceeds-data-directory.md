# A node with an empty content disk refused large saves

- **Found by** a model tester, who added a disk to a full node.
- **Symptom.** The node was healthy with 42 GiB free, but a save of 50 MiB failed because its disk was full.
- **Cause.** A request body went to the data directory whenever that had 64 MiB free, whatever its length, and had to leave 32 MiB there. The move of contents to an added disk stops at the same 64 MiB.
- **Fix.** The stated length of a body selects the disk. A temporary file that still reaches the data directory's reserve, because its length was unknown or others grew too, is copied to the emptiest content disk.
- **Cost.** Only in that last case: the copy delays the request, and an encoding that was being streamed to other holders is sent again.
- **Test.** `temporary_file_that_exceeds_the_index_disk_moves_to_the_content_disk` in `crates/store/tests/content/full_disk.rs`.
