# A failed save's content kept a node pending for five minutes

- **Found by** random seed 2130, at the commit "Replace a paused leader sooner".
- **Symptom.** `pending_replication` stayed at 2 beyond the 180 s of convergence. An audit had queued two contents of refused saves, which only a site had that was then lost. No version named them.
- **Cause.** A review drops the fetches that have failed N times, and doubles N. These two were queued a little after others, so they missed the review at 14 failures, and waited for 28, at 10 s each.
- **Fix.** A review drops every fetch that has failed 7 times. The catalog queues again what a version needs.
- **Test.** `review_includes_the_contents_that_began_to_fail_later` in `crates/cluster/src/repair/missing.rs`. The cause was read from that seed's log.
