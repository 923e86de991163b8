# Rights changed between two requests, and files stayed absent or old

- **Found by** model testers, on real clusters.
- **Symptom.** After a brief denial during `clone`, `sync` or `merge`, files were missing for good with status 0. A mount omitted newly denied files without a warning, and kept old listings across `--update`. A rule edit between two pages of `/v1/list` skipped a depot. A pinned sync with denied files exited with 0.
- **Cause.** A command read its rights once, and a page did not say which rights had filtered it.
- **Fix.** Every listing's cursor has a digest of the rights under its prefix. A poll and a tree's base name those rights, and a command repeats them with each listing. A mount opens its tree again under new rights and warns; its next update lists every directory again. A pinned sync with hidden files exits with 3, as the manual says.
- **Cost.** Two hashes and a header for each page. A command fails if its rights change under its prefix while it lists, and for a depot's root a new branch of denied files is such a change. After that update of a mount, files that it had not listed get the update's time.
- **Test.** `tests/system/access/test_changing_rights.py`, `tests/system/farms/test_mount_rights.py`.
