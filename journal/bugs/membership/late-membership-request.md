# A resumed node marked a rejoined site lost

- **Found by** a model tester.
- **Symptom.** A paused node ran a `site mark-lost` that another node had answered long before.
- **Cause.** The request was repeated at another node as idempotent, and named no state.
- **Fix.** `mark-lost` and `rejoin` send the epoch that the command saw, and are refused if the site has changed since.
- **Cost.** A command that races with a replica move of that site must be repeated.
- **Test.** `late_request_does_not_mark_a_site_lost_that_has_rejoined`
