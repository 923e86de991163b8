# An unreadable page in a log's padding prevented the start

- **Found by** a model tester, with an injected `EIO`.
- **Symptom.** A node did not start, and a backup did not open, although the page held no record.
- **Cause.** Any unreadable page above the watermark was taken for part of the last batch.
- **Fix.** A page is ignored if readable zeros separate it from the last frame.
- **Cost.** None.
- **Tests.** `an_unreadable_page_in_the_padding_of_the_log_loses_nothing`.
