# One cut-off node fails the locks of a healthy site

- **Found by** a model tester, in the independent check under load.
- **Cause.** `send_lock_request` counted three replies with `insufficient_sites`, not three nodes. `Failover` asks the cut-off node again while the other attempts run.
- **Fix.** Three such replies end the request only if two nodes gave them, or if no other attempt is running. Requiring three nodes would make a site of three wait for a hung one, and a client of one proxy for its retry timeout.
- **Test.** The scenario `storage/cut_off_node_fails_locks_of_healthy_site`, and `replies_of_one_node_end_a_request_only_without_another_running_attempt`.
