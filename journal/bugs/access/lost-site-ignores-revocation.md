# A lost or rejoined site accepted revoked tokens and served purged content

- **Found by** a model tester, as a lead, and reproduced by a model fixer.
- **Symptom.** After `site rejoin`, the site gave 200 to a revoked token, and for a purged version, until its next poll. While it was lost and cut off, it did so without limit, even if it knew of its loss.
- **Cause.** Revocations and purges are confirmed without a lost site, but a node required a complete read of them only after its start.
- **Fix.** A site that knows that it is lost gives users 503; it already failed every request but a read by id. A view has an admission epoch, which advances whenever the node's site may have been lost, also in skipped epochs. Requests wait for a read of both lists that began in that epoch. An announcement counts the sites of the latest layout.
- **Cost.** A lost site serves no read by id. One with an abandoned history still serves its backup. No announcement crosses histories, so it asks a restored node for the revocations before each request, which costs a backup of that site one round trip each time. If none answers, it is a cut-off site. Each request reads the view twice more.
- **Test.** The scenario `rejoined_site_accepts_revoked_token`, also with `--unaware`. `test_abandoned_site_refuses_a_token_that_was_revoked_after_the_restore`.
