# A change with many unknown parents got its error late

- **Found by** a model tester.
- **Symptom.** With one site down, a change that named 200,000 unknown parents got 503 after 55 s.
- **Cause.** Each batch of 512 ids was repeated until its own failure.
- **Fix.** No batch of a partition starts after one has failed.
- **Cost.** None.
- **Test.** The simulation scenario `save_with_many_unknown_parents_fails_in_time_while_a_site_is_down`.
