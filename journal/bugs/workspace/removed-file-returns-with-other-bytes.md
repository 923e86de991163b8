# A removed file could return with another file's bytes

- **Found by** a model tester of 0.3.0, after a power cut on ext4 with `data=writeback`.
- **Cause.** That mode reuses freed blocks before the journal has committed their release. `sync` unlinked old files first, and synced their directories at its end. This is inferred; the power cut was not repeated.
- **Fix.** On such a volume, a replaced or removed file is unlinked only after its move out of the tree is durable. Below a mount point of the workspace, a removal has no such move, so an open descriptor keeps the blocks until the directory is synced.
- **Cost.** One `fsync` for each such file, on those volumes only. Elsewhere, one `lstat`.
- **Test.** `sync_on_a_writeback_volume_frees_a_file_only_after_its_directory_is_synced` traces the calls, and so does its variant below a mount point.
