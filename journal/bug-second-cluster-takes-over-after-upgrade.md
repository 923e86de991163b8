# A second cluster took over one that had recovered under 0.3.0

- **Found by** a model tester, in the fix for split clusters.
- **Symptom.** The first cluster became `lost`, and its acknowledged versions got 404 at the second.
- **Cause.** 0.3.0 recorded no recovery, so the second cluster took the first for a stale site, and skipped to a later epoch for it.
- **Fix.** Two layouts with two active sites each and no common voter are a split unless one succeeds the other with a later epoch. If the second cluster has the later epoch when they meet, it still passes for a successor: 0.3.0 recorded nothing that tells it from one whose site rejoined.
- **Cost.** None.
- **Test.** `test_second_cluster_does_not_take_over_one_that_recovered_under_the_release`, whose case with the later epoch is expected to fail.
