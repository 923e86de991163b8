# Cycles of predecessors stopped a depot's numbering

- **Found by** a model tester.
- **Symptom.** After 81 saves whose predecessors formed cycles, sent while a site was down, nodes spun and the depot got no number or lock, also after a restart.
- **Cause.** Breaking a cycle forgot the visited changes, so the search followed each of 2^40 paths.
- **Fix.** Tarjan's search reads each change once. Within a strongly connected component only parents and copy sources bind the order. Stored cycles are numbered after the upgrade.
- **Cost.** None.
- **Test.** `dense_cycles_of_predecessors_are_numbered_after_their_parents` in `crates/store/tests/catalog/depot_log.rs`.
