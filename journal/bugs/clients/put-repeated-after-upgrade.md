# A put repeated after an upgrade made a second head

A model tester found this. A `put` of 0.3.0 exited with 4, and the new client did not find its key.

- **Cause.** The name of the key's file now depends on the content's hash instead of its size.
- **Fix.** `put` also looks for the old name, and uses that key like `--idempotency-key`: it matches only a version with equal bytes, and skips no check.
- **Cost.** A successful `put` of other bytes with the same size and arguments consumes the old key, as in 0.3.0.
- **Test.** `put_repeats_the_pending_key_of_version_0_3_0_only_for_equal_bytes`.
