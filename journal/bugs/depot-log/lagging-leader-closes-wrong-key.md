# An import changed a time that a lagging leader had closed

- **Found by** a model tester.
- **Symptom.** `at=T` gave 1, and 2 after an import with an earlier time.
- **Cause.** The leader asked whether the depot had a change before it had learned the log, and closed only the key of empty depots, which imports ignore.
- **Fix.** It asks again after the round, and then closes the depot's own key.
- **Cost.** One more round in that case.
- **Test.** The simulation scenario `leader_that_missed_the_first_change_closes_the_time_for_imports`.
