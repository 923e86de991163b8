# A forced unlock of one's own lock did not wait for its save

- **Found by** a model tester of 0.3.0.
- **Symptom.** Found by reading: from another workspace, `unlock --force` released a lock while the holder's save could still lack a number, so the next grant could omit it.
- **Cause.** Only the holding workspace knows `saved_change`, and only an admin may send a break.
- **Fix.** The command first has all saves of the depot numbered, as a break does.
- **Cost.** One more request, which needs a majority of sites like the release.
- **Test.** `a_forced_unlock_by_the_holder_first_numbers_the_saves`, which shows that no lock is released without the numbering. It does not produce the outdated grant.
