# Forcing the loss of each other split two sites into two clusters

- **Found by** a model tester.
- **Symptom.** Both halves granted one exclusive lock and gave out one number, and both statuses said that nothing was degraded.
- **Cause.** The operator's directory recorded only added sites, and nothing looked at a lost site's nodes.
- **Fix.** `mark-lost` and `rejoin` record their epochs in the directory, and every command with it refuses a site that it shows as lost. The status names a lost site whose node is ready in the same or a later epoch. **Open** with two copies of the directory, or through HTTP: each site then sees exactly what the true survivor of two sites sees, so refusing it would also refuse every recovery. The halves do not stop answering when they meet.
- **Cost.** `--dir` on two more commands.
- **Test.** The scenario `forced_mark_lost_splits_cluster`; with `--copy` it is expected to fail.
