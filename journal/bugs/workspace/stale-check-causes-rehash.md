# On tmpfs, the save after a checked one hashed the same files again

- **Found by** a model, in traces of the standard load: 7 of 93 saves hashed more files than they changed. One of 5 kB spent 79 ms on two others, and had their bases preloaded at every site.
- **Cause.** On tmpfs an unchanged access time proves that no program has mapped a file. The check for stale edits read the edited file without `O_NOATIME`. Whether that explains all seven was not checked.
- **Fix.** It opens files with `FileStat::open_file`, as the upload does.
- **Tests.** `a_comparison_leaves_a_file_marked_as_unread`.
