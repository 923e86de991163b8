# A site that missed a restore stopped the restored cluster

- **Found by** a model tester, in the fix for split clusters.
- **Symptom.** When the lost site started, every node gave 503, and again after each `site mark-lost`.
- **Cause.** The cluster was reinstalled from a layout that predated an earlier restore or recovery, so neither layout succeeded the other, as in a split. The site had no majority to record that, and so never counted as stopped.
- **Fix.** Sites of another history are a second cluster only if they are a majority of their layout. Otherwise the cluster adds their restores before its own, so that they adopt its layout and are abandoned. A later restore supersedes recoveries. A site whose layout has a site that the cluster's lacks, or has lost one of the cluster's voters, is left alone and does not learn of the restore.
- **Cost.** One epoch.
- **Test.** The scenario `returning_site_stops_restored_cluster`, also with `--recovery`.
