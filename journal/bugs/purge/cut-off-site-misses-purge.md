# A cut-off site serves purged content and accepts revoked tokens

- **Found by** a model tester, in the manual.
- **Symptom.** After a purge or a revocation at two sites, the third still answers 200 until its link returns. The command names it and exits with 4.
- **Cause.** No message reaches that site.
- **No fix.** It has the same state and receives the same messages whether or not the command ran, so it must answer alike in both cases. Without the command it must serve: a client always sees its own saves at its site, with no limit on the partition. A lease would end those reads after every outage longer than the lease. Refusing the command while any site is silent would keep the sites equal, but only by leaving the leak open at all of them, and a purge is promised with a majority.
- A tester found two cases in which the command named no site. For an unlisted token it exited with 1 first, and now gives 4. A site that is marked lost is now named too, with status 0, because nothing may wait for it and it cannot be told from a destroyed one (`test_commands_name_a_silent_site_also_for_an_unlisted_token_and_when_it_is_lost`).
- That argument does not cover a site that knows that it is lost, or one that has rejoined; see `../access/lost-site-ignores-revocation.md`.
- A cut-off node with an empty disk knows no revocation either. It now answers only admin tokens until it has read the list. It cannot tell a revoked admin from the operator, who needs its status to find what it waits for and to run `mark-lost`.
- **Test.** Expected to fail: the scenario `cut_off_site_misses_purge_or_revocation`, also with `--token`, and `test_node_with_an_empty_disk_shows_its_status_to_no_revoked_token` for an admin.
