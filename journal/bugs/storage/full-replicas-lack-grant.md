# Two full replicas failed a list with a later lock

- **Found by** a model tester; the first fix covered only locks that they had applied.
- **Symptom.** `GET /v1/locks` got 503 once another site had granted a lock.
- **Cause.** A site enforces each lock that it lists, and a full replica could not apply the grant.
- **Fix.** It remembers the length of that log and the replica that has it. A list or a save's check that meets it accepts no shorter log. Memory suffices, because a restarted replica first catches up.
- **Cost.** If the only replica with space then stops, these requests get 503 instead of omitting the lock.
- **Test.** `lock_that_full_replicas_cannot_apply_is_listed_and_enforced`.
