# A cluster's first edit of a copy needed the system depot at two sites

- **Found by** a model tester; the first fix covered only later edits.
- **Symptom.** That edit got 503, although its depot had a quorum at every site.
- **Cause.** The saving node stored the secret of change ids like any save.
- **Fix.** After 500 ms it also asks each other site to store it, and after 2 s one site's quorum suffices.
- **Cost.** That delay, once. Until repair has copied the record, its site's loss would lose it. Every node derives the same value again, unless the cluster's keys are replaced first.
- **Test.** `first_edit_of_a_copy_needs_no_local_quorum_of_the_system_depot`.
