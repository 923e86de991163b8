# A busy depot beside a slow replica

## Problem

At [full size](../measurements/full-size-of-0.4.0.md) a call that costs microseconds waited 100 to 300 ms at a busy or slow replica. The slowest polls spent 341 ms on other nodes, and locks had a p99 of 13 to 47 times their limit.
Two of three replicas suffice for everything, so each such wait is a wait for one particular replica. They were listed by reading the code.

| wait | rule now |
|---|---|
| Every lock and number passes the log's leader several times. | A replica that has [announced slowness](slow-node-share.md) twice within 30 s comes last among the candidates, unless most have. It forwards the commands of a sender that has not heard. |
| Overlapping rounds lack the same late changes, and each made its own fetch from the leader. So did a learner whose vote was still fetching. | A fetch ends once its data has arrived by other means. |
| A replica that replied first and then stalled was kept for a second. | A budgeted second attempt takes new snapshots, and continues only with another quorum. |
| A feed's page waited for its pinned replica. | It also continues at the cursor's other replica. |
| A cursor named one replica after a reconciliation. | It names both. |
| The second attempt of a fetch went to the late replica itself if that was both the source and the first neighbour. That of a lookup did so if the first replica lacked the version. | Each attempt is hedged by the next peer, and no peer is listed twice. |
| Lookups, snapshots, lists of locks and relays of proposals asked a slow replica like any other. | It is asked last, or once the others are late. |
| A change of several contents always went through the first replica of the other site, with up to 4 MiB of contents. | It goes through the holder of its largest content, for which it waits anyway. |
| One slow replica used up the budget of second attempts, which is meant for an overload. | A second attempt that is answered in time is refunded. |
| A follower's read of one change asked a quorum, and ran two jobs. | Any replica with the number answers it, in one job. |

Commits, generations, confirmations of locks and the check of a save already took the first two replies of three.

## Measured

`experiments/slow-replicas/measure.py`: 3 × 4 nodes on 16 cores, 80 ms apart, with 300 small saves, 130 polls and 12 locks a second, and a follower at each replica that reads every change. A slow node is stopped for 80% of the time, 80 ms on average.
These are development builds on a busy machine, alternately, 12 s for each period. Cells have each run's figure.

| | old | new |
|---|---|---|
| cores of the six replicas of two sites, without a slow node | 2.82, 2.67 | 2.36, 2.37 |
| lock without a slow node: p50, p90, mean of the slowest 2%, in ms | 169, 174, 182; 169, 172, 175 | 170, 175, 179; 170, 175, 184 |
| lock beside a slow leader | 422, 931, 1,791; 524, 1,178, 1,542 | 311, 815, 1,188; 362, 729, 1,461 |
| poll beside that leader | 3, 4, 9; 3, 6, 53 | 3, 7, 257; 3, 14, 20 |
| poll beside another slow replica | 3, 6, 12; 2, 4, 8 | 3, 6, 11; 2, 4, 10 |

The replicas use a seventh less CPU time, probably all from the followers' reads. **Locks beside a slow leader still take twice their usual time**: a stopped process has few pending jobs, so it rarely announces slowness.
A build that demoted after one announcement gave a median of 186 ms against 301, in one run with stops of 40 ms. In the simulation, where the leader's jobs take 800 ms, the median is below 400 ms once it is replaced.
All runs preceded the probe of the cores, and the rule that a fallback holder acts for a slow owner.

The other rules have no measured gain of their own, and the tail of polls beside a slow leader was worse in one run. The loopback has no delay, so a poll there mostly ends before the replica that answered it stalls. Each has a scenario that holds back one replica's messages, in `slow_nodes.rs` or `depot_log/slow_replicas.rs`.

A release build's profile of the replicas is flat: waking threads takes 14%, `memmove` 3%, and no other function 1.5%.

## Less content on the replicas

Not built. By hand, with a release build of the old code: each replica of site a has one core, and a fourth node three. Besides 440 small saves a second, that site takes 20 uploads of 8 MB. Cells are the p50, p90 and mean of the slowest 2% in ms, for two runs.

| the replicas' share of the contents | their cores | poll | lock | upload |
|---|---|---|---|---|
| a half | 0.76 to 0.99 | 7, 43, 170; 6, 23, 77 | 175, 223, 309; 175, 200, 278 | 320, 735, 970; 303, 590, 849 |
| 1% | 0.36 to 0.49 | 3, 6, 15; 4, 11, 21 | 170, 180, 200; 174, 341, 728 | 358, 672, 835; 2,527, 3,750, 4,348 |

The p90 of polls falls by a factor of two to seven once a replica's cores are saturated. But in the second run the fourth node was saturated instead, and everything else lost. So a fixed share is wrong for some load, and would move stored contents at an upgrade.
A saturated replica announces its slowness, and its contents then go to their fallback holders for a while. That is the same relief, only while it is needed. It was not measured with this script.

## What failed

- A demotion after one announcement reacts sooner. But one stalled sync with four waiters is enough for that, and each change of the leader costs the locks in flight two round trips. `overlapping_rounds_need_no_fetches` failed with it, for a reason that was not traced.
- "A preempted leader gives up if any earlier candidate is healthy" failed locks while the leader was cut from its own site. Only a slow one gives up.
- The first second attempt of a pin did not check its quorum, and repeated the copy to the same replica.
- I expected polls to be the larger loss. With clients at healthy replicas they were nearly unharmed already, and the leader was the cost.

## Not built

| option | why not |
|---|---|
| Second attempts of pages of listings and trees | The budget counts calls, and such a page can cost 100 ms. Three hundred mounts would feed an overload. |
| A cursor of three replicas | The third's position could be days old, and its feed as long. |
| Lower priority for content jobs | [It was within the range](time-slices.md), and does nothing against stolen cores. The catalog has its own sync queue, and holds no lock during a sync. |

## What stands in the way

- Later pages of a listing or log wait for their one replica, and so does the first poll after a listing of several pages. A page of a tag waits for all three.
- A replica that is slow without announcing it, such as one that is stopped again and again, keeps the lead, and a handover takes two announcements, which are at least a second apart.
- A round waits for a WAN fetch whenever both other sites lack one of its changes, as they do beside a slow holder.
- A poll that a client sends to the slow replica waits for the client's own second attempt.
