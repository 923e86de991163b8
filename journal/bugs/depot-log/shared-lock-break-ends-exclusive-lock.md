# Breaking a shared lock ended an exclusive lock

- **Found by** a model tester, as a regression after 0.3.0.
- **Symptom.** An entry of `shared_locks` without `"shared": true` broke the exclusive lock of another user, and kept the shared lock.
- **Cause.** `break_locks` read that optional field, whose default is false.
- **Fix.** Every entry of `shared_locks` is shared.
- **Cost.** None.
- **Test.** `test_break_of_a_shared_lock_without_the_shared_field_keeps_the_exclusive_lock`.
