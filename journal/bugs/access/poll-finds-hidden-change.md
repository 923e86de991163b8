# A poll confirmed the id of a hidden change

- **Found by** a model tester.
- **Symptom.** `numbered` included a change without a readable file.
- **Cause.** The poll checked no rights for `unnumbered`.
- **Fix.** The replica selects only changes with a readable version.
- **Cost.** For a token that may read only a part of the depot, a binary search in each polled change.
- **Test.** `test_poll_finds_only_changes_with_a_readable_file`.
