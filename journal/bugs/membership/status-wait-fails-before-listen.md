# `cluster status --wait` did not wait for a starting node

Two test fixtures found this on a loaded machine: right after a start, the command exited with 1 and "Connection refused".

- **Cause.** The client retries a node that it has never reached for one second, and the command ended at any error.
- **Fix.** A transient error counts as a problem until the time of `--wait` has passed.
- **Cost.** With `--wait`, a wrong URL is printed every 5 s, and fails only at the end.
- **Tests.** `test_status_waits_for_a_node_that_does_not_listen_yet`.
