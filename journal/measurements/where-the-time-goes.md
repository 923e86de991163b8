# Where the time goes at full size

## Questions

One machine of 32 cores carries a seventeenth of the target's saves. These need separate machines:

1. At 500 saves a second on 3 × 12 nodes, what is the p99 of wait / limit, also with a node killed or paused, and in which phase do the slowest commands wait?
2. Do one depot's three catalog replicas at each site carry that load, 6,000 polling clients, and 300 mounts of five million files?
3. Which resource ends first beyond that load?

A cluster of 3 × 3 nodes at a quarter of the load has the same load on each node, and is used where that suffices.
