# The promises of 0.4.0 under power loss

## Question

One machine cannot drop the unsynced writes of real processes. Do the promises hold when nodes, and whole sites, lose power under the independent check's load, now that spare copies, parity, branches and shelves write too?

## Method

`73cc7802` on 3 × 3 virtual machines of two cores, with HTTPS and 80 ms between sites. One client machine at each site ran the loads of `tests/independent` for 450 s, and then its audit.
A power loss drops the writes that were not synced. All nine nodes lost power together four times, a whole site once, one node at each site once, and single nodes twice. Two of those fell inside a partition, and site c came back from one with empty disks.

## Result

The record has 313,320 replies and 41,833 versions. No acknowledged version was lost, and no answer was wrong. The checker first reported 3,028 violations, each an error of the check:

| count | report | cause |
|--:|---|---|
| 6 | a version is no edit of its parent | The load took a refused save for stored. That refusal, as a stale edit after a killed `sync`, was itself false, and was not reproduced. |
| 16 | a read was refused without a purge | The checker did not know the purges of the access checks. |
| 3,006 | a node did not return a project's step | Each site's audit had been given only its own records. So those trees were read back only at their own site. |

Later changes, among them the hedged uploads and the poll in one round, have met power loss only in the simulation.
