# A revoked token marks a site lost

- **Found by** a model tester.
- **Symptom.** A node that started with an empty disk while it was cut off admitted the command.
- **Cause.** Its own empty replica counted as the list of revocations. Other membership changes waited for the list, but did not check the token against it.
- **Fix.** `mark-lost` reads the revocations from quorums of two surviving sites, or of the only one, and every membership change checks the token again.
- **Cost.** None: the command needs those quorums anyway.
- **Test.** `test_node_with_an_empty_disk_lets_no_revoked_token_mark_a_site_lost`.
