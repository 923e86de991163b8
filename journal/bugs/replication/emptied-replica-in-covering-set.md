# An emptied replica beside a lost site hid saves, and gave locks, numbers and epochs twice

A model found it, by reading the code, and showed it on real processes.

**Symptom.** Site b acknowledged requests while b3 was down. Then site a and b1 lost their disks, and b2 was paused. Site b showed an old head, and gave
a lock, a tag, a number and an epoch again. b2 then was diverged, and the manual said to erase it.

**Cause.** A catch-up took any majority of each other site, and none of its own. That was sound before parity widened the fault model. The simulation erased
a node at every site only in a settled cluster.

**Fix.** See [the decision](../../decisions/emptied-replicas.md). A backup reads votes only from ready replicas. A diverged node's directory is moved aside, not emptied.

**Cost.** Two catalog syncs in the life of a data directory, and one byte in some replies. Saves and reads do nothing more. A replica that cannot catch up from ready sites now also
needs its own site's majority, and waits for the third replica of a site that has one emptied replica.

**Tests.** `scenarios/quorums/emptied_replicas.rs`, and the seeds from 750,000,000,000, of which 13 of 300 fail on the old code.

**Seeds that failed on the way.** 750,000,000,011, 102, 156, 328 and 336: the stage that ended with the audit. 750,000,000,210: the checker of times refused a
retried branch that had the time of the previous number. By reading, the leader's estimate of the time was just before the attempt; that was not confirmed, and the seed has another run now.
