# A scrub cycle that skipped an item counted as complete

- **Found by** a model, in the project's own records.
- **Symptom.** `SCRUB AGE` restarted although some bytes had not been checked.
- **Cause.** The scrubber skips an item after four failures in series, so that the others are still checked, and then forgot that.
- **Fix.** Such a cycle leaves `last_scrub_time` as it was. A restart during it continues from before that item.
- **Cost.** None.
- **Test.** `scrub_cycle_that_skipped_an_item_is_not_reported`.
