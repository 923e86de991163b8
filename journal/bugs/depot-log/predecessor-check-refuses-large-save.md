# The check of predecessors refused a large save with all nodes up

- **Found by** a model tester. [The check](blocked-change-stops-positions.md) is new since 0.4.0.
- **Symptom.** A change of 20,000 files on a cold catalog got 503 for a predecessor that every node had.
- **Cause.** The check's deadline was 8 s after the request's start, and the lookup of the parents had used that up.
- **Fix.** It has the same allowance for the change's size as the check of locks.
- **Test.** The scenario `large_save_is_refused_for_present_predecessor`.

**Open.** After a restore, a workspace with a lost save names it as a predecessor until its next whole `sync`. If a site is down by then, no other site can deny that change, so the workspace cannot save. 0.4.0 stored such a save, and blocked the depot's positions for everyone. `lost_predecessor_stops_saves_during_site_outage` is expected to fail.
