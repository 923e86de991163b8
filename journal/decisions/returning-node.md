# A returning node

**Problem.** In every run of the standard load with a kill, the worst saves and syncs began in the two seconds after the node's restart, at 2 to 3.6 times their limit.
At full size the p99 was 10.6 while that node caught up, on five cores for 45 s. The goal is 1.5.

**Method.** `standard-load` at a fifth to a quarter of its rate, with traces. The machine had a load of 80 to 230 on 32 cores, so its waits mean nothing. The first three causes were read from the code and from the node's CPU time,
and each has a scenario. The waits below are from an idle machine.

## Causes

| cause | change |
|---|---|
| A save whose base only the fallback holder had waited for the repair's whole batch, 64 MB of rebuilds in a queue of 12 batches. Then it had a delta derived, and rebuilt the base and itself. A raw upload became a snapshot. | The owner promotes the missing links from the fallback holder, as from a spare copy: two calls in the site, and no rebuild. A preload hint does it ahead of the save. |
| A read without a base waited for that repair too, for up to 7 s, although the next holder had the content. | The owner answers that it is absent. |
| The handoff rebuilt each link of each promoted chain from its snapshot, for up to four keys of every sender at once, on all cores. It also fetched what repair was fetching. | One pass rebuilds each content on the one before, and counts as its deferred rebuild. While requests arrive, passes take a quarter of the cores. They wait for a repair in flight. |
| For 0.9 s the other sites ask for the node's term, and its audit ends terms. A save then takes one or two more round trips. | None here. |
| Its cache is empty. | None. |

## Measured

The changes were measured only together.

| after an outage of 46 s at a fifth of the load, one run each | before, release build | after, development build |
|---|--:|--:|
| the node's CPU time until it is idle, s | 13.5 | 8.5 |
| its cores from the second to the tenth second | 1.4 | 0.5 |

85% of the bytes that the node verified had their base from the pass.

| worst wait / limit after the return; idle machine, full load, seeds 2; 3 | before | after |
|---|---|---|
| replayed reads (350; 140) | 1.9; 3.4 | 1.2; 1.3 |
| replayed saves (33; 23) | 16.6; 1.8 | 7.2; 1.5 |
| `sync` (14; 7) | 2.2; 2.1 | 1.9; 2.7 |
| `save` (14; 7) | 5.2; 6.7 | 5.5; 8.3 |

**So the goal is missed, and whole commands show no gain.** Both builds had the slow check for stale edits, with which the same saves reach 2.5 to 3 without a fault, and neither renewed an ended term at once. The worst saves were not traced.

## A catalog replica that resumes

In a run at full size, overloaded by a slow build, a replica resumed after 52 s, and its site then failed saves and locks for 90 s. I suspected its catch-up of contents. But for the first half minute two or three of its cores were idle,
requests without an await took 0 ms, and every await took about 2 s. A commit applies its change on an async thread, and that step took 23 ms at the median in place of 0.1. Scaled from the traced share of the saves, it occupied 8.4 threads of 8.
The step's only wait is for the catalog's writer, which the catch-up uses too. It now leaves the async threads whenever that lock is held. That did not end the stall, whose [cause](../bugs/replication/resumed-replica-never-catches-up.md) was repeated work.

## Options that were not taken

| option | why not |
|---|---|
| A handoff only checksums an encoding that the owner has too, byte for byte | Built, and removed. Dropping an equal copy loses no byte, but invariant 1 says that a handoff rebuilds, and promoted links have had no rebuild at their new node. |
| The owner forwards such a save to the fallback holder, whose head is cached | A file that is saved faster than repair follows would never return to its owner, and neither would an added node's share. |
| Peers treat the node as silent until it has caught up | A paused node does not know that it is behind, and every site would need the flag. |
| Repair's inserts on a quarter of the cores too | A studio's node always has requests, so an erased one would take several times as long. Their steps already have late deadlines. |
| Asking for terms at the start, not after a second | The audit's announcement makes the peers forget them again. Starting that audit on readiness, and not at its next retry, would end the window about 0.3 s sooner. |

## What stands in the way

A cold base of token links costs 17 to 27 CPU ms/MB in place of 6 to 12, at each file's first save after the restart. Keeping heads across a restart, or taking the fallback holder's, would break the rule that a store has itself rebuilt each cached head.
