# A removed machine voted as the new node of its name

- **Found by** a model tester.
- **Symptom.** After `node remove a3 --dead` and `node add a3`, the former machine booted and served as a3. One partition then gave an exclusive lock two holders, and the depot logs diverged.
- **Cause.** A node's identity was its name alone, and each of the two counted its own vote, so their site had two disjoint quorums.
- **Fix.** A node adopts no layout in which its name was added again: one that records a later removal, has another address for it, or follows a layout without it. It stays in its old epoch, in which no member answers it, also after a restart, and gives users 503.
- **Regression.** That also refused an emptied machine that is added again with its old layout, as the fault runs do. Such a node now adopts the layout if its address is unchanged and a peer sends it there, which shows that the peers reach this machine under that name (`draining_and_adding_a_node_send_no_content_and_no_record_over_the_wan`).
- **Cost.** A node that is added again must restart with the directory of `node add`, or with an empty data directory.
- **Test.** `test_machine_that_was_removed_as_dead_does_not_become_the_new_node_of_its_name`. The tester's script waits for the former machine to adopt the epoch, so its set-up now fails.

The former machine still answered status, layout and metrics, also to tokens that were revoked later, which it can never read. It now gives 503 for those too; the same test checks that.
A model tester found that a running node which is added again kept its admission epoch, and so accepted a token that was revoked while it was no member, until its next poll. It now reads the revocations and purges first (`finished_removal_can_be_repeated_and_late_requests_for_its_node_are_refused`).

Another model tester found that the exception for an emptied machine also covered one that had run since its installation, because "never served" was read only at the start. It then voted beside the new machine, and its site answered 404 for its own saves.
The exception now ends when the process has read the records of purges in an epoch in which it is an active member. An emptied machine reads them as no member, so it can still be added (`test_running_machine_becomes_the_new_node_of_its_name_only_if_it_was_emptied`).

**Open.** An emptied machine that runs, and restarts before `node add`, is refused until it is emptied again: it has recorded its service, and its stored layout lacks its address. The refusal is safe, and both earlier exceptions to it had defects. `test_emptied_machine_that_restarts_before_its_addition_becomes_the_new_node` is expected to fail.
