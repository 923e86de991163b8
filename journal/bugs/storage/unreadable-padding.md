# An unreadable page in a log's padding prevented the start

- **Found by** a model tester, with an injected `EIO`.
- **Symptom.** A node did not start, and a backup did not open, although the page held no record.
- **Cause.** Any unreadable page above the watermark was taken for part of the last batch.
- **Fix.** A page is ignored if readable zeros separate it from the last frame.
- **Cost.** None.
- **Tests.** `an_unreadable_page_in_the_padding_of_the_log_loses_nothing`.

A backup's last page may also hold records. Where damage is allowed, its log now ends at the checkpoint and continues in a new segment, so the page stays as it is.
`abandoned_unreadable_tail_keeps_the_records_before_the_checkpoint` tests that.
