# Full sites stayed unready after a restart

- **Found by** a model tester, who restarted two of three sites after saves had filled their catalogs.
- **Symptom.** Both stayed `catching_up` with 16 MiB free. Head reads there got 503, and `node add` had too few votes.
- **Cause.** A catch-up had to leave the catalog's whole reserve, so it could not store the record of the last, refused save. An unready replica does not vote.
- **Fix.** While an unready replica copies from its covering set, the catalog leaves only half of its reserve, and at most 8 MiB. The rest stays for votes and drops.
- **Cost.** Concurrent saves can use the same space during that copy. A replica that lacks more than fits stays unready until it gets space.
- **Tests.** The scenario `full_site_that_lacks_a_record_catches_up_after_a_restart_and_votes`, and `test_each_fault_fires_its_alert_and_no_other`, whose emptied node starts below its reserve.
