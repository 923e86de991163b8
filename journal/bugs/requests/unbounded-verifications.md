# Verifications ran outside the job queues

- **Found by** a model tester, from reading.
- **Symptom.** 16 concurrent requests to `/v1/verify` started 135 more threads at a holder, each rebuilding 20 MiB outside `request_memory_bytes`.
- **Cause.** `VerifyContent` ran at once on a blocking thread.
- **Fix.** Verifications have job queues of their own, within the memory of all jobs.
- **Cost.** A holder verifies eight contents above 2 MiB at a time, and four above 16 MiB.
- **Test.** `test_concurrent_verifications_run_a_few_at_a_time`.
