# A scrub forgot damage beyond 100,000 contents

- **Found by** a model tester, who zeroed 10 MB of small files.
- **Symptom.** `DAMAGED` and `PENDING` returned to 0 with 27,000 contents unrepaired.
- **Cause.** The set of damaged contents dropped further entries without a trace.
- **Fix.** It drops none. The scrubber slows down above 500,000, and marks are stored in batches above 1,024.
- **Cost.** Memory and an empty file for each damaged content.
- **Tests.** `a_scrub_records_any_number_of_damaged_contents`.
