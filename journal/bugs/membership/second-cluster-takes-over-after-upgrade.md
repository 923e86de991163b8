# A second cluster took over one that had recovered under 0.3.0

- **Found by** a model tester, in the fix for split clusters.
- **Symptom.** The first cluster became `lost`, and its acknowledged versions got 404 at the second.
- **Cause.** 0.3.0 recorded no recovery, so the second cluster took the first for a stale site, and skipped to a later epoch for it.
- **Fix.** Two layouts with two active sites each and no common voter are a split unless one succeeds the other with a later epoch. With the later epoch, the second cluster still passed for a successor. So every epoch now carries `origin_id`, a digest of the last layout of 0.3.0. Such a layout succeeds one with a lost site only if their origins are equal. Forks after the upgrade have recovery ids.
- **Rejected.** `site_epochs` proves a fork only if the second cluster had the earlier epoch at its upgrade. An extra epoch after the upgrade leaves the time before it open.
- **Cost.** Five bytes in the layout. A site that was already stale under 0.3.0 cannot be told from such a cluster if its layout has a lost site and no voter of the current one. Its return is then a split, which one `mark-lost` ends.
- **Test.** `test_second_cluster_does_not_take_over_one_that_recovered_under_the_release`, also with `--later-epoch`, and `independent_later_layout_is_a_successor_only_if_it_has_the_same_origin`.

## The takeover remained as a race

`--later-epoch` still failed in 2 of 12 runs. The check of `origin_id` needed two active sites in both layouts, so a layout from when the second cluster had only one passed it. That such a layout arrives in a delayed message is inferred, not traced. The check now needs two active sites only in the earlier layout, and 48 of 48 runs pass.
