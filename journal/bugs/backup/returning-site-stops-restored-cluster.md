# A site that missed a restore stopped the restored cluster

- **Found by** a model tester, in the fix for split clusters.
- **Symptom.** When the lost site started, every node gave 503, and again after each `site mark-lost`.
- **Cause.** The cluster was reinstalled from a layout that predated an earlier restore or recovery, so neither layout succeeded the other, as in a split. The site had no majority to record that, and so never counted as stopped.
- **Fix.** Sites of another history are a second cluster only if they are a majority of their layout. Otherwise the cluster adds their restores before its own, so that they adopt its layout and are abandoned. A later restore supersedes recoveries. The cluster also adds, as lost, the sites that only their layout has. Without that, such a site never became abandoned, could not be backed up, and passed `site rejoin`.
- **Open.** A site whose layout has a restore that the cluster's lacks, and has lost one of the cluster's voters, does not learn of the restore, and cannot be backed up. The two layouts are then symmetric, so a rule that abandons it would let a stale majority abandon the true cluster. Counting the shared voters was considered, but a site becomes active while it is down, so a shared voter proves no order. `site rejoin` refuses the site. In a trial, the site could be backed up after it had forced the loss of its other voter. Unless it is cut off from then on, that makes it a second cluster and stops the restored one, so the manual does not advise it.
- **Cost.** One epoch.
- **Test.** The scenario `returning_site_stops_restored_cluster`, also with `--recovery`, and `site_with_forked_layout_misses_restore`, which is expected to fail with `--lost-voter` alone.
