# Any purge could fail an unrelated large upload

- **Found by** a model tester.
- **Symptom.** 26 of 27 slow uploads got 503 while files of another depot were purged.
- **Cause.** An erasure dropped every transfer that had been idle for a second, because a spool's content is unknown before its end.
- **Fix.** Pushes and published encodings carry their storage key, and an erasure drops only those of the purged keys. A raw upload has no key here, and ends with its request.
- **Cost.** None.
- **Test.** The scenario `purge_fails_unrelated_upload`. A shorter test with one pause passed without the fix, and was dropped.

The same mistake discarded every stored resumable upload at any purge, so that the retry of its save got 404. An upload now remembers the hash of its content
(the scenario `purge_ends_unrelated_stored_upload`).
