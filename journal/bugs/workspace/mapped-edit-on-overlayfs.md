# A client in a container missed a mapped edit on overlayfs

- **Found by** a model tester of 0.3.0.
- **Symptom.** An editor in another PID namespace had mapped files and closed their descriptors. `save` missed its second edit, and `sync` replaced a mapped file.
- **Cause.** A lease does not see such a mapping, and any `/proc` was taken for complete.
- **Fix.** Outside the initial PID namespace the answer is unknown, so `save` reads every recently changed file. `sync` cannot see the mapping, so it [keeps the replaced file](write-to-replaced-file.md). On Linux 7.3, read and write leases and `ETXTBSY` from `execve` all miss the mapping. The bit for exclusive pages in `/proc/self/pagemap` shows only pages that the editor has touched, and cannot tell a reader from a writer. Keeping every file with an unknown answer would stop all syncs in containers, and a write in place is not atomic.
- **A further attempt.** A mapping pins its directory entry and that entry's directory. So a probe moved the file into a new directory, linked it back, removed that directory, and waited for its `IN_DELETE_SELF`. The event stayed away exactly if the file was mapped. But a read-only mapping gave the same answer, and a second probe saw no mapping, because the link is a new entry. It would block `sync` for every loaded library, and protect an editor only once.
- **Cost.** In a container on overlayfs, a file that changed in the last minute is read by each command.
- **Test.** `mappings_are_unknown_in_another_pid_namespace`.
