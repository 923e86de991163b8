# `sync` on FUSE refused an unedited file

- **Found by** a model tester of 0.3.1, on bindfs.
- **Symptom.** Soon after a clone, `sync` failed with "it changed while the command ran".
- **Cause.** The kernel caches a FUSE file's attributes, and after a rename it makes up a change time. The read before a replacement refreshed the cache, and the real change time looked like a write. The same cache hid another machine's edit from `save` until it expired.
- **Fix.** On Linux, `FileStat` is read with `AT_STATX_FORCE_SYNC`. A scan uses the faster metadata of a directory entry only on local file systems.
- **Cost.** None on a local volume. Elsewhere a scan asks the server for each file; that was not measured on NFS or SMB. macOS has no such flag.
- **Test.** `cached_metadata_neither_feigns_nor_hides_an_edit`.
