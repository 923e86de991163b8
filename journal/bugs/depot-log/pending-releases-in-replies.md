# Unnumbered releases cause a wrong 423, or break lists of locks

- **Found by** model testers.
- **Symptom.** A save got 423 for 100 locks that an acknowledged save had released. With a large backlog of releases, lists of locks and refusals got 503.
- **Cause.** Replicas sent all their pending releases to the node that asked, which could exceed a message, and that node did not filter a truncated list of locks.
- **Fix.** The node sends the locks to a quorum, which names the ended ones, and it continues after a truncated list.
- **Cost.** One LAN round trip where a lock is found.
- **Test.** `many_locks_that_an_unnumbered_change_releases_block_no_save` in `crates/cluster/tests/in_process/locks.rs`.
