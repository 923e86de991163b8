# One lagging replica failed listings beside a healthy quorum

A full-size run showed the stall. A model found the cause, by reading the code, and showed it on real processes.

**Symptom.** A replica resumed after 3,000 changes, with a slow disk. Every listing through it got 503 after 8 s, although the other two replicas were equal.

**Cause.** A listing took the first two replies, and dropped a replica only after its repair had failed. As the log's first candidate, that replica also copied its gap for a command before a ballot could show that it lags.

**Fix.** A reply has the number of changes. If the first quorum has a gap of over 64, the third replica is awaited for up to 300 ms, and the lagging one is chosen last. A repair that takes over a second is
raced against the replicas with the most changes, which covers a few large changes. Only that race can move a feed, whose reader might have to list all files again. A candidate that is slow to collect a command's changes
begins its ballot after 400 ms, and passes the command on if it lags. The replica stays `ready`, or a cut-off site with a dead node would lose its quorum.

Waiting for the third replica at every difference was rejected: the replicas of a busy depot always differ, so each listing would wait for the slowest.

**Also.** A feed forgot its second replica after a round of several pages, and the next poll then waited for the first. `poll_waits_for_no_single_replica` showed that once other timing changed.

**Cost.** A few bytes for each partition in a reply, and a second attempt for a repair of over a second.

**Tests.** `scenarios/quorums/lagging_replicas.rs`, and `returning_first_candidate_passes_on_a_command_whose_changes_it_lacks`.

**Seeds that failed on the way.** 62,000,096: a `verify` got no answer in 10 s. By reading, its lookup and its verification each have a timeout of 8 s, also in `POST /v1/verify`. That is not fixed.
