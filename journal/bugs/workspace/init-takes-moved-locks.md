# `init` took the locks of a moved workspace

- **Found by** a model, while it fixed [the same fault of `clone`](clone-shares-holder-name.md).
- **Symptom.** After `init` at a moved workspace's former path, both workspaces held its locks, and either could release them.
- **Cause.** `init` recovers the locks of a deleted state, and recognized them by the host and the path alone.
- **Fix.** The suffix of a holder's name starts with a hash of the root directory's id: its inode number and creation time, or its file index on Windows. That id moves with the workspace and survives the deletion of `.deltastore/`. `init` recovers only a name with its own hash.
  A name of 0.3.0 has no suffix, so it is recovered only if none of its locks is older than the directory. An upgraded workspace gets a suffix as soon as it holds no lock.
- **Rejected.** Treating an empty directory like a clone misses `init` among copied files. Comparing times for every name misses an older directory that is renamed to the path.
- **A fault of that fix.** A pending lock request prevented the recovery, as a tester found (`a_rebuilt_state_recovers_its_locks_after_a_failed_lock_request`).
- **Cost.** One `stat` for each command, and one listing of locks after an upgrade. If a volume renumbers its inodes between the lock and the rebuild, as FAT does on Linux, the locks need `unlock --force`.
- **Tests.** `init_in_another_directory_at_the_former_path_takes_no_lock`, `test_init_recovers_locks_of_the_release_only_in_their_directory`.
