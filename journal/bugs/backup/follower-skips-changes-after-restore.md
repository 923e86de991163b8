# `changes --follow` skipped the changes after a restore

- **Found by** a model tester.
- **Symptom.** After a restore from number 4 to 1, the new changes 2 to 4 were never printed.
- **Cause.** The follower kept only a number.
- **Fix.** It also keeps the log's digest there, compares it after each poll, and exits with 1 if the number is unknown or differs. A new process cannot tell that its `--after` has been given out again; a change id there avoids that. Python's `follow_changes` does the same, and raises `NotFoundError`.
- **Cost.** Up to two more requests for each poll. `--follow --after` refuses a future number.
- **Test.** `test_follower_fails_when_a_restore_has_removed_or_reused_its_number`, `test_follower_fails_if_its_number_is_unknown_or_has_another_digest`
