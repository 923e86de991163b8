# With five sites, a refusal names a holder whose save has released the lock

- **Found by** a model tester.
- **Symptom.** Two sites acknowledged a releasing save while they were cut off, and the other three refused the next lock with her name.
- **Cause.** A majority of five or more sites need not include either site of a save.
- **Fix.** With that many sites, a refusal needs an answer from all but one, and is 503 otherwise. The lock cannot be granted, since the next holder needs that save.
- **Cost.** One more WAN round trip for a refusal, with five or more sites.
- **Test.** `majority_of_five_sites_names_no_holder_whose_save_has_released_the_lock`.
