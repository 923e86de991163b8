# A grant's number lacked the save that had released the lock

- **Found by** a model tester.
- **Symptom.** A user saved with a release and at once locked the file again. That grant and the next owner's had the number from before the save.
- **Cause.** The leader collected unnumbered saves only for a lock of another owner, and took the request for a renewal.
- **Fix.** It collects them for every existing lock without a known release.
- **Cost.** A renewal takes one more round trip between sites.
- **Test.** The simulation scenario `renewed_grant_includes_the_save_that_released_the_lock`.
