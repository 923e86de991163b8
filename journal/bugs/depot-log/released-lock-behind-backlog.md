# A released lock counted behind 1,024 unnumbered changes

- **Found by** a model tester, with four sites split into two pairs.
- **Symptom.** After a releasing save, its site still listed the lock and gave other users 423, until the changes had numbers.
- **Cause.** Each check of a lock read only the first 1,024 unnumbered changes, because it read them anew every time.
- **Fix.** A replica keeps an index in memory of the releases in its queue, and reads only the changes that have entered it since the last check.
- **Cost.** About 100 bytes for each unnumbered release. The first check of a locked file reads the whole queue, in attempts of 65,536 changes that the node repeats. A save without a blocking lock costs the same.
- **Tests.** `release_ends_its_lock_behind_any_backlog_and_after_a_restart`, and the scenario `released_lock_counts_behind_backlog`.
