# Two limits differed from the manual

- **Found by** a model tester.
- **Symptom.** `/v1/read` refused 4,096 entries with the longest `path` and `base_path`. An upload with a `size` above 64 GiB was created.
- **Cause.** The body's limit allowed for one path without escapes, and `size` was checked only as bytes arrived.
- **Fix.** The limit is 26 MiB, and `size` is checked at once.
- **Cost.** None.
- **Test.** `test_full_batch_of_reads_may_have_the_longest_paths`, `test_upload_above_the_content_limit_is_refused_at_once`.
