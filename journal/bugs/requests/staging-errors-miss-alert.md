# A full disk refused saves, and the alert stayed silent

- **Found by** a model, by reading the code.
- **Cause.** `/v1/stage` reports its errors inside a reply with status 200, and the metric counted only statuses.
- **Fix.** A staging with any 5xx entry counts as one refused save.
- **Test.** `test_a_refused_staging_counts_as_one_refused_save`.
