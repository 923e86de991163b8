# A power loss destroyed large files that had just moved into subdirectories

- **Found by** a model tester, on ext4 without a journal.
- **Symptom.** 40 of 41 acknowledged versions were unreadable, and their files nameless in `lost+found`.
- **Cause.** The move never synced the target directory, while the next save synced the source.
- **Fix.** The move links the file, syncs the target directory, and then unlinks the old name. A rename followed by a sync would leave a window, since the source directory can reach the disk at any time.
  A volume without hard links gets that rename and sync.
- **Cost.** One directory sync for each large file, in the background. A step moves 32 files instead of 256.
- **Test.** `moved_file_keeps_its_name_until_the_subdirectory_is_synced`.
