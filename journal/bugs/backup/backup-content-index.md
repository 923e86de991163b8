# One flipped bit in the content index made a backup unusable

- **Found by** a model tester, on 0.3.0.
- **Symptom.** `verify`, `create --repair` and `restore --allow-damage` failed on every repetition.
- **Cause.** Only the catalog's index was scrubbed and recovered.
- **Fix.** `check_stores` covers both, and the other commands call it when they meet a damaged index.
- **Cost.** One more read of the content index.
- **Test.** `test_flipped_bit_outside_the_logs_costs_no_version`
