# A killed `edit` kept its lock

- **Found by** a model tester.
- **Symptom.** If `edit` or `lock` was killed after the grant, such as during a download, `sync` and `save` did not release the lock.
- **Cause.** The state recorded the grant as held before the command had finished.
- **Fix.** The state lists the requested keys until the command succeeds. Opening a workspace starts the release of those that remain.
- **Cost.** Two more commits of the state in each `edit` or `lock` that takes a new lock.
- **Test.** `a_command_that_is_killed_after_its_grant_keeps_the_lock_only_if_repeated`.
