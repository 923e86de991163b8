# A node went on acknowledging after its directory was unmounted or emptied

- **Found by** a model tester, with `umount --lazy` and by deleting the files of a running node.
- **Symptom.** The node stayed `ready` with nothing pending. It stored records through its open files and large contents under the empty mount point, or everything in unlinked files. One more lost disk then lost saves.
- **Cause.** `SystemDisk` resolved each name by path, and the probe of the data directory wrote only to an unnamed file.
- **Fix.** On Linux, names are resolved through the directory's handle, as `/proc/self/fd/N/NAME`. That equals `openat`, and keeps one code path for all systems.
  Each probe checks that the configured path still leads to the open `LOCK`. Otherwise the node exits, or the content disk leaves service.
  Saves in the second before that probe are like those just before any loss of a disk.
- **Cost.** One more link in each lookup of a name, and two `stat` calls in each probe. Nodes and backups need `/proc`.
- **Test.** `files_stay_in_the_opened_directory_after_its_path_was_taken_over` and `test_node_exits_once_its_data_directory_is_gone`.
