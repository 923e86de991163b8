# A killed save of a large rename could not be resumed

- **Found by** a model tester of 0.3.0.
- **Symptom.** Each repetition failed with "files are missing", and the depot kept both copies.
- **Cause.** The first change had stored the new paths, so their old paths no longer counted as renamed.
- **Fix.** A save of several changes first records its deletions as intended.
- **Cost.** One more update of the state in such a save.
- **Test.** `a_rename_that_needs_two_changes_is_resumed_after_the_first`.
