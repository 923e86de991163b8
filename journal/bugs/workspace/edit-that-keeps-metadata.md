# An edit that kept all metadata was missed

- **Found by** a review of the scan; it was a known issue of 0.3.1.
- **Symptom.** `status` and `save` missed an edit of equal size whose program restored the modification time.
- **Cause.** Only the change time shows such an edit, and FAT, exFAT and SFTP report the modification time in its place.
- **Fix.** Once for each volume, a command sets a temporary file's modification time to 1990. If the change time follows, the volume's files are always hashed. On Linux, FAT and exFAT count by their type, because a change time that they show may be lost when the inode leaves the cache.
- **Options.** `ctime <= mtime` needs no probe, but is true of every plainly written file. Recording no metadata on such a volume would leave what older releases recorded, so the check is made where metadata is trusted.
- **Cost.** One probe for each command and one `stat` for each directory. On such a volume, every scan reads every file.
- **Not covered.** A program that sets the change time itself, which Windows allows and Unix leaves to root. Only hashing every file in every scan would find it; the expected failure is `an_edit_that_restores_the_change_time_is_found`. A volume that cannot be written is judged by its type alone.
- **Test.** `an_edit_that_keeps_all_metadata_is_found`, on bindfs with `--ctime-from-mtime`. It replaces a unit test that forged the recorded metadata on ext4, where no edit can keep it.
