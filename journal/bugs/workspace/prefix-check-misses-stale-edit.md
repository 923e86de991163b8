# The check of a prefix missed a stale edit of a gzip file

- **Found by** a model tester, before any release had it.
- **Symptom.** Two users added the same 100 KB near the start, and one also replaced 2 MB near the end. The other's stale file was saved with status 0.
- **Cause.** The check decoded only 1 MiB beyond the first change, and took a kept first change for the whole change.
- **Fix.** The shortcut is removed, with [every other that could change a verdict](../../decisions/cheaper-stale-check.md), which has the cost.
- **Test.** The scenario `artist/prefix_check_misses_stale_gzip_edit`.
