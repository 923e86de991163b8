# `POST /v1/changes` ignores an unknown parameter

- **Found by** a model tester.
- **Symptom.** A misspelled `workspace` changed the save silently.
- **Cause.** `CommitQuery` lacked `deny_unknown_fields`, which every other query has.
- **Fix.** It gets 400.
- **Cost.** None.
- **Test.** `test_change_with_an_unknown_parameter_is_refused`.
