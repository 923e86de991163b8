# Forcing the loss of each other split two sites into two clusters

- **Found by** a model tester.
- **Symptom.** Both halves granted one exclusive lock and gave out one number, and both statuses said that nothing was degraded.
- **Cause.** The operator's directory recorded only added sites, and nothing looked at a lost site's nodes.
- **Fix.** `mark-lost` and `rejoin` record their epochs in the directory, and every command with it refuses a site that it shows as lost.
- **No fix before the halves meet,** with two copies of the directory or through HTTP. Each site receives exactly the messages that the true survivor of two sites receives, so refusing it would refuse every such recovery. A site that merely still answers is no evidence either: a failing site is marked lost while it runs.
- **Fix once they meet.** The layout records each recovery from one active site to two, so a node can tell a fork from a later epoch. Both halves record the split in an epoch and serve only backups, until `mark-lost` chooses one. A fixed rule for the winner would avoid that outage, but could discard the half with nearly all the work. A site that forced the loss and got no second site has acknowledged nothing, so it only learns that it is lost. A half without a majority cannot record the split, so each of its nodes stops by itself once it has seen the other layout, and again after a restart. A chosen half stops again only if the other is chosen too.
- **Cost.** `--dir` on two more commands. One layout each second from each lost or joining site that answers.
- **Test.** The scenario `forced_mark_lost_splits_cluster`, also with `--heal` and `--minority`; with `--copy` it is expected to fail. `test_lost_site_that_forces_the_loss_of_the_survivor_gets_no_second_site`.
