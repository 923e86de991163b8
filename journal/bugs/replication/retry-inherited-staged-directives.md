# The retry of a large change got the directives of a refused attempt

A model found it, by reading the code, and showed it on real processes.

**Symptom.** A change of 4,096 entries got 503. Its retry within 120 s named a predecessor, and was numbered before it. A refused attempt's release ended a lock that the retry kept.

**Cause.** Replicas keep staged records by the change's id, which omits the directives. Commits and pulls took the staged copy whole.

**Fix.** The directives travel with the stamp: in a commit from its attempt, in a pull from the peer's stored record. Keying the staged records by a digest of the
directives was rejected, because a pull would need that digest from the peer anyway, and a retry would transfer the records again.

**Cost.** Only for staged changes: each commit carries the directives, and a pull by anti-entropy takes one more round trip.

**Test.** `retry_has_its_own_directives_at_every_site`.
