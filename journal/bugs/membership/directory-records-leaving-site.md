# A reinstalled cluster waited for a site that was marked lost

- **Found by** a model tester.
- **Symptom.** Nodes installed from the operator's directory did not become ready without another `site mark-lost --yes`.
- **Cause.** The directory had only the first epoch of the change, in which the site is leaving, and empty nodes may not complete that.
- **Fix.** The command also records the layout that the node has after its reply, which waits up to 2 s for the last epoch. After a slower change, `cluster refresh` records it.
- **Cost.** One request.
- **Test.** `test_mark_lost_records_its_last_epoch_in_the_directory`
