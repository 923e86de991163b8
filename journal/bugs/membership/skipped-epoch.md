# Two `node add` commands during an outage stopped saves

- **Found by** a model tester.
- **Symptom.** The site that had been cut off gave 503 after its return while the third site was down.
- **Cause.** Any skipped epoch made every replica unready.
- **Fix.** The layout records when each site last changed. A node stays ready if its own site did not change in the epochs that it skipped.
- **Cost.** One number for each site in the layout.
- **Test.** `replicas_stay_ready_over_skipped_epochs_that_changed_only_other_sites`
