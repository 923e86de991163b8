# A listing omits a directory whose folded name is not in NFC

- **Found by** a model tester.
- **Symptom.** A token with a right on such a directory got empty listings, and a past listing of such a depot gave 404.
- **Cause.** The server parsed folded text again, and folding is not idempotent.
- **Fix.** `PathPrefix::from_folded`.
- **Cost.** None.
- **Test.** `test_name_that_changes_when_it_is_folded_twice_is_listed`.
