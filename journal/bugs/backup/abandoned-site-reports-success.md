# Commands took an abandoned site's answers for complete

- **Found by** a model tester.
- **Symptom.** Its backup was "complete" without whole depots, if the site was lost before its replicas had moved. A scheduled `backup create` there appended the abandoned history to the regular directory. And `cluster status` said that it had erased a purged content of the new history.
- **Cause.** A lost site gets its planned replica table without any copy, and the export read those replicas. The export did not say that the site was abandoned. The status compared counts of different histories.
- **Fix.** At an abandoned site the export reads every node's catalog, and the run is incomplete if a node does not answer. Keeping the old table would not cover a cluster that was restored from an older layout. The reply and the manifest record the abandonment, and a directory of the live cluster refuses it. An abandoned node never counts as erased.
- **Cost.** One field in the export and in `backup.json`, and one request to each node of such a site for each partition.
- **Test.** The scenario `abandoned_site_backup_omits_unmoved_replicas`, and `test_site_of_an_abandoned_history_cannot_rejoin_but_can_be_backed_up`
