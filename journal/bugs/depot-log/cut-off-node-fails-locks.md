# One cut-off node fails the locks of a healthy site

- **Found by** a model tester, in the independent check under load. It is not fixed.
- **Cause.** `send_lock_request` counts three replies with `insufficient_sites`, not three nodes. `Failover` asks the cut-off node again while the other attempts run.
- **Test.** The scenario `storage/cut_off_node_fails_locks_of_healthy_site`, which is expected to fail.
