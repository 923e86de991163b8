# Repeating a finished `node remove` failed

- **Found by** a model tester.
- **Symptom.** The repetition exited with 1, like a command with a misspelled name. By reading: a paused node could also remove a node that had been added again, or add one that had been removed.
- **Cause.** The layout did not record removed nodes.
- **Fix.** It has the epoch of each removal, and every membership command sends the epoch that it saw.
- **Cost.** One entry for each removed name.
- **Test.** `finished_removal_can_be_repeated_and_late_requests_for_its_node_are_refused`, `test_nodes_are_added_and_removed_without_losing_a_version`
