# A lagging site listed an ancestry without its branch

A model found it, by reading the code, and showed it on real processes.

**Symptom.** A site that had missed the creation of a branch answered `GET /v1/ancestry` for a later number with no edge.

**Cause.** It listed the branches that it knew, and only then learned the log up to the number.

**Fix.** The branches come from the replica that has the number, as the merges do, and again whenever a walk needs a higher number of the depot.

**Cost.** One replica lists the branches instead of a quorum.

**Test.** `ancestry_at_a_site_that_lacks_a_branch_includes_it`.
