# A scrub cursor inside damage rebuilt the catalog's index forever

- **Found by** a model tester, who damaged the log under the cursor of an unfinished cycle.
- **Symptom.** Each retry of the scrubber made the replica unready, and the cycle never ended.
- **Cause.** A damaged range counted as known only by its exact start.
- **Fix.** It also counts if a recorded range contains it.
- **Cost.** None.
- **Tests.** `scrub_from_inside_known_damage_asks_for_no_further_recovery`.
