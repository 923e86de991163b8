# A node's rebuild was quadratic in the branches with saves

A model found it, by testing at the limits of size: 2 s of CPU for 500 branches, and 24 s for 2,000.

**Cause.** A save in a branch waits as an orphan until that branch is applied. The replica learned one branch at a time, and each time looked up and sent the missing parents of all orphans.
Each page of log entries was also sent whole, although the receiver drops what follows its first branch.

**Fix.** Each request for the same orphans asks for twice as many branches, so at most twice the needed ones are learned early. The sender ends a page at its first branch. A branch still takes its own round trips.

**Cost.** `FetchChanges` has a new field.

**Test.** `bytes_of_a_rebuild_are_linear_in_the_branches` in `simulation/tests/scenarios/branches.rs`.
