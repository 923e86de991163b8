# A head went back at two full replicas

- **Found by** a model tester's review of 0.3.0.
- **Symptom.** A site listed an acknowledged change from its only replica with free space. After that replica was killed, the site gave the old head with 200.
- **Cause.** The full replicas dropped their deferred repair once its source was down. A replica that merged them did not learn of that repair either.
- **Fix.** If the source is down or has restarted, the repair copies quorums of all other sites but one, which have every acknowledged change that this site's quorum lacks. A replica that merges a full one also makes that one's deferred repairs.
- **Cost.** In that state, reads are answered by another site, and get 503 if too few are reachable.
- **Test.** The scenario `head_that_full_replicas_lack_outlives_the_replica_that_showed_it`.
