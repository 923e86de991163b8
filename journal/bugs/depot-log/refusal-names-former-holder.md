# A lock request was refused for a lock that a save had released

- **Found by** a model tester. The second case was found by reading.
- **Symptom.** With five sites, the retry of a request that had got 503 got 409 with the former holder. With any number of sites, so did a first request at a leader that had missed the grant.
- **Cause.** The refusal entered the log before enough sites had been asked for releasing saves, and an outcome in the log is final. A new leader looked for locks in its table before it had taken over the log, found none, and so asked for no saves.
- **Fix.** The leader appends a request that meets another owner's lock only after all sites but one have answered. It repeats its check if it takes over a longer log.
- **Cost.** One more round at a leader that lagged. The 503 is a 504 if the request has also gone to a silent leader, which may still grant it. If the saves cannot be collected, a request gets 504 instead of 409.
- **Tests.** The scenarios `majority_of_five_sites_names_no_holder_whose_save_has_released_the_lock`, `leader_that_missed_a_grant_collects_the_save_that_released_it` and `lock_retry_after_503_names_former_holder`.
