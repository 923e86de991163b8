# Clients forced a retry over a lock

Model testers found this in 0.3.0. After a 504, or a command with broken connections, the next attempt passed the lock of another user. After a killed `put`, a lock gave status 4 forever. A 403 or 507 for a repeated `save` dropped its key.

- **Cause.** The clients took an unknown outcome as proof that the lock check had passed, and that the save would be stored. Neither follows.
- **Fix.** Only `--force` of the current command forces, also for the later merges of a file with many heads. A stored change passes the check anyway. A refused repetition keeps its key; a lock gives status 3 and says that an earlier attempt may still be stored. The independent load holds its lock while a request is pending, so its checks need no exemption.
- **Cost.** A save can be refused although its first attempt is stored later. `Error::needs_forced_retry` is gone.
- **Tests.** `a_repeated_command_is_not_forced_and_keeps_its_key`, `nodes_refuse_put_and_branch_over_the_lock_of_another_user`, `test_retry_is_never_forced`.
