# Many tokens or revocations made `token revoke --user` and `site mark-lost` fail for good

- **Found by** a model tester, on real clusters with 95,000 records and a round trip of 300 ms.
- **Symptom.** The revocation always exited with 4. After a restart beside a lost site, `mark-lost` always failed, so the survivors stayed down.
- **Cause.** Both listed all records at the other sites, and a page counted as no progress within the 3 s.
- **Fix.** `mark-lost`, and an admin's status at a starting node, read only the records that can revoke the caller's token. For a user's revocation, each replica replies with that user's latest token. The listings that still need all records report each page as progress.
- **Cost.** A peer request has a new field. Each replica still scans its own token records.
- **Test.** `check_of_one_token_lists_only_the_records_that_can_revoke_it`, `test_user_revocation_sends_no_other_token_records_between_the_sites`.
