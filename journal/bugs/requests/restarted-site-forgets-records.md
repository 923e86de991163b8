# A restarted site accepts a revoked token and serves a purged content

- **Found by** a model tester.
- **Symptom.** A site that had confirmed both did so for seconds after a restart, and listed no tags.
- **Cause.** While it caught up, it listed the system depot at the first other site that answered, and took that list for complete.
- **Fix.** Purges and revocations come from the union of its own replicas and another site, and a confirmation syncs the catalog. Lists of tags, tokens and purges get 503. A restore announces its purges too.
- **Cost.** Those lists need a ready quorum of the site.
- **Test.** `test_restarted_site_keeps_the_records_that_the_only_reachable_site_lacks`.
