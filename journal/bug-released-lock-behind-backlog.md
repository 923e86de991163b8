# A released lock counts behind 1,024 unnumbered changes

**Found by** tester 13, with four sites split into two pairs.

**Symptom.** After a releasing save, its site still lists the lock and gives other users 423. Nothing is lost, and it ends once the changes have numbers.

**Cause.** `read_pending_releases` reads only the first `PENDING_CHANGE_COUNT_MAX` unnumbered changes.

**Open.** Without the limit, each check of a locked file would read the whole backlog of an outage. A fix needs an index of the unnumbered releases, which was not tried.

**Test.** The scenario `released_lock_counts_behind_backlog` is an expected failure.
