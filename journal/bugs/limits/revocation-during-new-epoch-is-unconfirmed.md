# A user's revocation during a change of the layout named ready nodes as disconnected

`test_revocation_names_a_node_that_was_removed_as_dead` showed it, in about one run of ten on a loaded machine: `token revoke --user` exited with 4.

**Cause.** The search for the user's latest token asked each replica once, and a replica refuses a request of an earlier epoch.

**Fix.** An incomplete search is repeated if its epoch has ended.

**Test.** `merge_of_records_names_no_ready_replica_as_missing_after_a_new_epoch`.
