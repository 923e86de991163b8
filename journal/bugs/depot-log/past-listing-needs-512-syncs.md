# A listing of all depots at a time needed 512 syncs in series

- **Found by** a model tester.
- **Symptom.** With 20 ms for each sync, every such listing got 503, and other users' locks and positions failed meanwhile.
- **Cause.** It runs a round in each of 256 partitions, and every vote replaced `catalog.closed` by itself, in a job that waited for the others.
- **Fix.** The votes that wait for one write share the next, and wait outside the job queue.
- **Cost.** None.
- **Test.** `one_write_stores_the_staged_closed_times_of_all_partitions`.
