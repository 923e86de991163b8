# `token list` shows the tokens of a replaced secret as valid

- **Found by** a model tester.
- **Symptom.** They were listed as never expiring, and got 401.
- **Cause.** A record did not name its secret.
- **Fix.** It does, and the list marks other secrets' tokens as revoked. Records of earlier versions cannot be told apart.
- **Cost.** None.
- **Test.** `test_token_of_a_replaced_secret_is_listed_as_revoked`.
