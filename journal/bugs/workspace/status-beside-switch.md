# `status`, `diff` and `locks` failed beside a `switch`, and a pager blocked `save`

- **Found by** model testers.
- **Symptom.** The three commands exited with 3 while a `switch` ran. `diff | less` made every other command fail.
- **Cause.** The gate did not tell a running switch from an interrupted one. `diff` and `status` held the workspace's lock while they printed.
- **Fix.** They refuse only if no other command has the lock. `diff` reads a parent that the switch has written from the new branch. Both release the lock before they print.
- **Limit.** Beside another `status`, an interrupted switch is not reported.
- **Tests.** `status_diff_and_locks_work_beside_a_running_switch`, `a_save_runs_while_the_output_of_diff_is_blocked`.
