# A removed node stays healthy

- **Found by** a model tester.
- **Symptom.** It passed `/healthz`, failed lock requests, and accepted revoked tokens for seconds.
- **Cause.** A node without partitions counted as ready, and announcements omit it.
- **Fix.** A node that its layout lacks answers 503 to all but status, layout and metrics.
- **Cost.** None.
- **Test.** `test_removed_node_is_unhealthy_and_serves_no_file`.
