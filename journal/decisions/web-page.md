# The web page: directories and large downloads

**Directories.** The catalog has only files. Grouping a flat listing in the browser reads the whole depot to show its root.
The listing now has `shallow=true`: after one file of a subdirectory, the index scan jumps past that subdirectory. Returning
a file, and not a new kind of entry, left cursors, quorums and rights unchanged. The one trap is a restricted token, whose
first file in a directory may be unreadable, so the jump happens only at the depth of its longest right.

**Search and conflicts** filter pages of 10,000 files at the node. An index would cost every save a write, for a view
that is opened a few times a day. Their time on millions of files has not been measured.

**Downloads.** `fetch` into a blob failed at 3 GiB. `showSaveFilePicker` is missing in Firefox, a service worker needs a
trusted certificate, and a cookie would add ambient authority. The page now gets a ticket for one version, valid for ten
minutes and revoked with its token, and the browser downloads that URL itself. Chromium saved a 3 GiB file this way.

**Firefox** is driven over WebDriver BiDi. Playwright 1.66 sends `emulation.setMediaFeaturesOverride`, which Firefox ESR 153
refuses, so the tests use 1.60.

## Never old or partial data as if it were current

Back restored cached elements, so it showed locks that had changed hands. A history entry now keeps only its scroll position,
row counts and choice of previews, and every navigation loads the data again. The same reload answers `cursor_expired`:
continuing a restarted listing and dropping repeats would have mixed two states in one table. The history's pages came from
an async generator, which is finished for good once it throws; that made More disappear after one failure. Each loader
now takes its position as an argument, so a repetition is safe.

Refreshing every view on a timer was rejected, because it erases typing and zoom. Only Cluster and Locks do that. The other
views show their load time, which is marked after a minute. A request fails after 15 s without a byte, not 15 s in all, so
that a 64 MiB preview can cross a slow link.

**Change numbers** are in the depot log, and an unnumbered change can take 10 s to answer. So the page asks `/v1/position` for
each row after showing it, three at a time. A number in every version record would have made `/v1/log` depend on a majority of sites.

**Renames** are found from the whole change, as a copy whose source it deletes; the two can be on different pages. A change
is immutable and has at most ten pages.

**Authors** are filtered in the browser, 5,000 changes at a time. The API compares exactly, and an imported author is
`Name <address>`, which nobody types. The same pages give the total.

**A file against a directory** cannot be judged one record at a time, and `notes.txt` sorts between `notes` and `notes/todo.txt`.
The cursor carries the last path and the lengths of the files that start it. Finding them in the browser would have sent it every record.
