# `LAG` fell to 0 while the same content stayed missing

- **Found by** a model tester, with a lost disk beside a stopped node that had the only other copy.
- **Cause.** After seven failed fetches, a review takes a content out of the queue and reads the catalog again. It returned as a new item.
- **Fix.** The queue remembers the age and the position of each reviewed content until the audit that follows has ended.
- **Remaining.** Between the removal and the return, usually under a second, the content counts in `PENDING` but in neither `MISSING` nor `LAG`. A restart of the node still begins at 0.
- **Tests.** `content_that_returns_after_a_review_keeps_its_age`, and the scenario `operator/replication_lag_restarts_from_zero`.
