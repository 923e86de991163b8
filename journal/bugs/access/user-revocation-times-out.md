# The revocation of a user was never confirmed

- **Found by** a model tester, as a regression after 0.3.0.
- **Symptom.** With 5,000 tokens and a WAN of 2 Mbit/s, `token revoke --user` always exited with 4.
- **Cause.** `merge_records` had a fixed timeout of 3 s for the transfer of all token records.
- **Fix.** Each replica has its own timeout, which restarts when its transfer progresses.
- **Cost.** The revocation is saved after the transfer, whose duration grows with the number of tokens.
- **Test.** `test_user_revocation_is_confirmed_after_a_slow_transfer_of_the_token_records`.
