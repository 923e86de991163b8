# A failed `sync --shelf` counted heads as shown

A model found it by reading the code.

- **Showed:** the shelf was refused, only that error was printed, and `resolve` then dropped a head that nobody had seen.
- **Cause:** the sync recorded its conflicts as reported before the shelf was merged.
- **Fix:** they are unreported until the shelf is merged too.
- **Test:** `test_a_failed_sync_with_a_shelf_shows_no_head`.
