# The backup of an abandoned site stopped at the first absent content

- **Found by** a model tester.
- **Symptom.** Every run failed, so 49 of 60 intact versions that only the site had could not be read.
- **Cause.** Any unavailable content ended the run, and an abandoned site can neither fetch nor purge one.
- **Fix.** Such a site answers 404 for it. The run goes on, lists those versions and exits with 1, and the next run asks for them again.
- **Cost.** None.
- **Test.** `test_backup_of_an_abandoned_site_lists_absent_contents_and_keeps_the_rest`

**Open.** A site with three replicas of which two were emptied cannot be backed up: those adopt the restored history, and the third has no quorum for its catch-up, its revocations or its log. Each of these would need a rule of its own, for a state outside the fault model. `test_abandoned_site_with_two_emptied_replicas_can_be_backed_up` is expected to fail.
