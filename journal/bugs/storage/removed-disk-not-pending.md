# `PENDING` was 0 after a reload that removed a disk

**Found by** tester 15, with a script that retired one disk at each site in turn and lost every version.

**Symptom.** `cluster status --wait` succeeds for up to a second after the reload, before the repair begins.

**Cause.** The reload only marked the directory. It stayed in service, and no audit was requested, until its next probe.

**Fix.** A directory that is no longer configured counts in `pending_replication` until it has left service, which requests the audit.

**Cost.** None.

**Test.** `test_node_is_pending_from_the_reload_that_removes_a_disk` in `tests/acceptance/test_server_disks.py`.
