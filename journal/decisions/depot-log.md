# The depot log

## Problem

The catalog is a set. `sync --at` at two sites differed in 3 of 30 tries during saves, and of 400 races for a
tag name, 11 made an acknowledged tag unreadable. Trees, tag names and locks need one order, and saves must not wait for it.

## Decisions

These were decided by reasoning; the alternatives were not built.

| decision | alternative | why |
|---|---|---|
| One sequence of entries for each partition, with numbers for each depot | a sequence for each depot | The state is bounded by 256 acceptors. The digest of a partition is just the head of its log, and catch-up needs no reconciliation of a set of logs. The cost: after an upgrade, a depot waits for the older changes of its whole partition. |
| The proposal is a whole log, ordered by (ballot, length) | one Paxos instance for each entry | The acceptor stays that of layouts: one promise and one accepted value. With one instance at a time a lock waits for the round in flight, which makes three round trips. With several, a new leader finds gaps, and an entry may number the child of a change in a gap. |
| No heartbeats or leases: a replica whose oldest change waits asks the candidates | an elected leader | An idle partition sends nothing, and safety needs no clock. |
| Generations come from the previous votes | a call for them before each motion, as layouts had | That call waited for every healthy voter, so a silent site cost 2 s. A stale generation now costs one repeated motion. Layouts use the same code. |
| Predecessors are outside the change id | inside | A retry with another list stays one version. The cost is that a client can name a cycle, which the planner breaks. |
| A tag name belongs to its version with the lowest number | an operation that binds it | It needs no table, and also settles the names that earlier races left with two manifests. |
| Format 1 records are found through the timeline | rebuilding the index at the first start | Nothing is rewritten, so the upgrade is online and a kill harms nothing. |

## Holes in the rules

All were found while reasoning about the code, before the first simulation.

1. **"A majority of sites" is not enough while the sites change.** After a join a value can be on 2 of 4 sites, so a majority of
   the 3 that stay active when one of those two starts to leave misses it. Two sites that join together make 2 of 5. And a vote of a
   joining site is lost, because `mark-lost` merges only active sites. So only active sites vote, leaving ones count until the merge, and joining ones raise the count.
2. **A merged value was counted as a vote**, also for layouts. An acceptor that had promised ballot 7 and then merged a value of
   ballot 5 in an audit answered a delayed `Accept` of ballot 5 as if it had accepted it. A vote now needs a ballot of at least the promise.
3. **A clock that is far ahead hid its site's saves from `at=` now.** min(change's time, cluster's time) is the time of the
   proposal, up to 200 ms after the acknowledgement. Such a change now gets the cluster's time less 250 ms. That does not cover a stalled log,
   so the position of the present is a request of its own, without a time.
4. **Closing must collect after T.** For a T slightly ahead, a save could be acknowledged between the collection and T.
5. **"No site has it" holds only for changes that were stored before the search.** So it is remembered for each pair of change and dependency.
6. **A break must number the owner's saves**, as a release does, or the next owner edits an old version.

## Competing leaders

"Any candidate leads when asked, and a sender fails over at the first suspicion or failure" was safe, but not live.

**Outliers.** Locks of 1,000 paths had single times of 0.5 to 1.8 s, and the first guess was their size. On a virtual clock, where work takes no time, one delay
of the network of 100 ms made a lock take 570 ms instead of 263, and one of 200 ms 650: the sender started a second leader, and the next request brought the first back.
That matches the outliers of 530 and 589 ms. With a grace of 400 ms, a lock takes its two round trips and the delay. The run on a real clock was not repeated.

**Livelock.** The independent check paused one node, and locks at all sites took 5 to 8 s. A preempted candidate returned a failure,
so its sender went on to the next, which preempted all others. With enough clients that never ended. The random simulation checks no deadline for locks during faults, so it could not see this.
A scripted run does: 18 clients at nine nodes, sites 80 to 120 ms apart, the leader silent for 10 s, six seeds.

| | failed requests | worst request in each seed, s |
|---|---|---|
| as first built | 186 | 8 (the timeout) |
| the grace alone | 141 | 8 |
| only "a preempted sender starts again from the first candidate" | 2 | 1.2 to 2.1 |
| both | 0 | 1.2 to 2.7 |

Senders still disagree for good if only some reach the leader, as when it is cut from its own site. So a candidate forwards a command to a leader that it
reaches, and serves the log to the sender's site. The worst request is then 0.9 to 1.3 s. Leases would prevent all of this, but need heartbeats in idle partitions.

## Simulation

The first 100,000 seeds had given 80 reports when 28 of the 32 machines had finished. One was a defect: a full disk at a
leader reached a reader as 507. The other 79, and two before that run, were errors of the new checkers:

- A clock went wrong during a request for a time, after the checker had decided that the request could not be refused (52).
- A disk fault erased the stamp of a save's first attempt after the log had used it, so the time was below the stored stamp (27).
  For a retried save, the lower bound is now its start.
- The leader received a retry before the acknowledged attempt (2). For a retried save, the upper bound is now the end of its last attempt,
  and the guarantees say so.

Then seeds 0 to 99,999 were clean, with 1.3 M numbers, 878,000 trees, 174,000 times and 281,000 tag owners read, and 1.1 M lock requests decided.
That run had looser bounds: the start of every save, and no upper one after a retry. The present ones ran on 382 seeds, after other changes had altered the runs.
Each of nine planted bugs is caught by its checker. `catch-up-skips-log-votes` is caught only by the scripted cases, in none of 200 seeds.

## Measurements

`deltastore-bench numbering --wan-rtt-ms 80`: nine nodes on one 8-core machine, data in memory, 500 saves/s of 4 KB. Three runs, at
"Let a retried save have the time of any of its attempts in the simulation".

| from the acknowledgement until every running site has the number, ms | runs | goal |
|---|---|---|
| p99 | 341, 341, 337 | 500 |
| worst while the leading site is paused | 1,155, 1,164, 1,069 | 3,000 |
| worst while another site is paused | 351, 352, 352 | |

The batch interval, one round and the announcement add up to 320 ms.

Locks were timed with the in-process test cluster on a real clock: a development build, disks in memory, 82 ms for
a call between sites, 100 saves/s, 200 requests of each size from three sites in turn. The goal is 190 ms.

| paths | p50 ms | p99 ms | worst ms |
|---|---|---|---|
| 1 | 171 | 183, 174, 175 | 245, 259, 176 |
| 1,000 | 183 | 191, 192, 193 **miss** | 589, 1,763, 530 |

For the worst cases, see [competing leaders](#competing-leaders). The first request in a partition after a start or a new epoch takes two more round trips.

An upgrade of 40,000 changes with sites 400 ms apart served a save at once, was killed with about 35,000 unnumbered, and ended with the same
digest at three sites and the new save as number 40,001.

### Cost to saves

`run studio --versions 80000 --rates 3000:0`, nine nodes on one 32-core machine, data in memory, three alternating runs of
"Split Node into components that own their state" and "Number changes and decide locks in a replicated log".

| | before | with the log |
|---|---|---|
| save p99 ms at 500 saves/s and 80 ms | 89.1, 89.1, 89.6 | 90.1, 89.6, 90.1 |
| seconds for 80,000 saves, 256 at a time, 1 depot | 13.4, 11.3, 11.8 | 12.5, 13.1, 13.5 |
| the same, 64 depots | 13.2, 11.2, 13.2 | 12.7, 13.0, 13.7 |
| server cores at 3,000 saves/s, 1 depot | 9.2, 8.3, 9.0 | 9.0, 9.2, 9.3 |
| the same, 64 depots | 9.3, 8.8, 10.4 | 10.4, 10.2, 9.9 |
| metadata for a version at a site, bytes; goal 800 | 622 | 927 **miss** |
| WAN bytes for a version to a site | 1,531 | 1,616 |

A profile showed the memtable's hash table and B-tree as the largest costs in the catalog, 3.4% of all samples together. Then the key from a change to its
number left the B-tree, a depot's state was encoded once an entry, and a number's row shrank to fit inline. Their gain was not timed.

A replica stores about 100 bytes for a change: its id and time in the vote and again in the entry (50), and four index keys. The goal
leaves 59. An entry that referred to its vote would save 25, and time differences 11; neither was built, since together they still miss.
Every change in this workload has one file, and the cost is per change, not per version.

### Against the release

The same workload and machine, with the release's generator for both, three alternating runs of 748b64b and "Confirm the small contents of a branch in batches".

| | release | new |
|---|---|---|
| save p99 ms at 500 saves/s, 5,000 reads/s and 80 ms | 90.1, 89.6, 89.1 | 90.6, 89.6, 89.6 |
| save p99 ms at 3,000 saves/s, no delay | 13.3, 13.6, 13.7 | 14.5, 15.1, 14.7 **miss** |
| seconds for 80,000 saves | 11.6, 12.0, 12.0 | 13.3, 13.0, 13.8 **miss** |
| server cores at 3,000 saves/s | 8.6, 8.8, 9.0 | 11.3, 12.0, 11.9 |
| metadata for a version at a site, bytes | 622 | 881 **miss** |

The log was the wrong suspect. The largest differences in the profile were decompression and folding, from two background workers. Recompression measured the load
once in 10 s, so it could keep half a core of each node that far into a burst; it now looks every second. And the scrubber starts 10 s after a node, where the release's waited 600 s, so a short run includes only the new one.
With both off, a profile had 6% more samples than the release's, and the largest new costs were the memtable's, at about 1%.

After the first fix, on a contended host, where the release itself varied by a third:

| | release | new | medians |
|---|---|---|---|
| seconds for 80,000 saves | 16.8, 12.6, 14.3 | 18.5, 13.2, 15.6 | +9% |
| the same with `--set scrub_bytes_per_s=1` | 15.3, 12.8, 14.0 | 14.4, 15.2, 14.7 | +5% |
| cores at 3,000 saves/s | 11.5, 9.8, 10.4 | 12.8, 11.5, 13.0 | +24% |
| the same without the scrubber | 10.2, 8.7, 10.2 | 10.5, 10.7, 11.3 | +5% |
| save p99 ms at 3,000 saves/s | 20.6, 15.9, 16.1 | 23.3, 14.6, 21.0 | +30% |
| the same without the scrubber | 15.7, 13.8, 15.6 | 16.6, 18.6, 20.0 | +19% |

So the goal of 5% holds for p99 with sites 80 ms apart, and is not shown for throughput.
