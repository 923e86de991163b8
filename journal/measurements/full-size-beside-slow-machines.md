# The main job on separate machines, after 0.4.0

## Questions

One machine cannot show stolen cores, a LAN of several milliseconds, or a site in which most nodes hold no catalog.

1. With 3 × 3 nodes at a quarter of the load: in which phase do the slowest commands of 0.4.0 wait beside a killed, a paused and a slow node?
2. At full size, alternately on the same machines: does passing over a slow node lower the p99 of `save` and `sync`, or do the moves feed an overload?
3. Do 300 mounts of five million files finish beside that load, and what do they take from the saves?

## Method

That of [where the time goes](where-the-time-goes.md): 63 machines, 3 × 12 nodes with HTTPS, 500 versions a second offered, 7.3 to 8.0 GB/s saved. The recording has the 13 real-size files of a new seed, and the 112 real histories.
A run starts an empty cluster, and has four periods of 30 s. In the second a11, which holds no replica, is killed. In the third it returns, and the replica b7 is paused. In the fourth b7 resumes, and c10, a replica and the log's leader, shares one core with a busy loop.

0.4.0 and `8ccfd94b` each ran seeds 1 to 3 on the same machines, in the order old, old, new, new, old, new; two runs between the first two were lost to a fault of the scripts. The generator of 0.4.0 is that of `d2b32120`.
**`8ccfd94b` still had the [shortcuts of the stale check](../decisions/cheaper-stale-check.md) that were later removed**, so it overstates the gain of a workspace's first save after a sync. The replayed saves have no such check.

## The table

Cells are the p50, p90 and p99 of wait / limit over three runs, with each run's p99. The counts are for one period of all three.

| | code | no fault | a node killed | a replica paused | a slow replica |
|---|---|---|---|---|---|
| `save` of edits, 1,280 | 0.4.0 | 1.2, 2.1, **7.7** (12.1; 4.0; 4.2) | 1.2, 2.1, **4.9** (5.4; 3.8; 4.2) | 1.3, 2.2, **4.4** (3.5; 3.5; 7.7) | 1.4, 15.3, **120** (75; 143; 143) |
| | new | 1.1, 1.8, **2.8** (2.8; 2.5; 3.4) | 1.3, 2.0, **3.6** (3.9; 2.8; 3.9) | 1.2, 2.1, **6.4** (15.6; 2.7; 3.4) | 1.3, 2.9, **29** (12; 49; 10) |
| `sync` of edits, 1,270 | 0.4.0 | 1.2, 2.6, **5.6** (6.2; 4.6; 5.1) | 1.2, 2.4, **4.5** (4.9; 3.4; 4.8) | 1.2, 2.7, **6.2** (3.7; 7.9; 7.9) | 1.3, 4.3, **22** (25; 21; 21) |
| | new | 1.1, 1.9, **3.6** (3.9; 2.8; 2.9) | 1.1, 2.0, **3.8** (4.7; 2.4; 3.2) | 1.1, 2.2, **5.4** (9.7; 2.8; 3.4) | 1.2, 3.9, **22** (14; 23; 21) |
| polls, 8,900 | 0.4.0 | 1.0, 2.2, **4.4** | 1.0, 2.1, **3.9** | 1.1, 2.7, **7.2** | 1.2, 4.8, **68** (31; 26; 146) |
| | new | 0.8, 1.6, **2.9** | 1.0, 1.9, **3.5** | 0.9, 2.1, **5.6** | 1.2, 3.9, **24** (21; 36; 21) |
| locks, 300 | 0.4.0 | 1.9, 2.9, **5.2** | 1.9, 3.1, **7.0** | 2.0, 3.9, **34** | 7.3, 49, **120** |
| | new | 1.5, 2.1, **2.9** | 1.8, 3.2, **5.9** | 1.9, 7.1, **14** | 2.8, 18, **40** |
| replayed saves, 15,800 | 0.4.0 | 0.9, 1.5, **8.4** (5.8; 5.1; 14.6) | 0.9, 1.5, **8.4** | 0.9, 1.7, **8.2** | 1.0, 3.3, **60** (34; 23; 94) |
| | new | 0.8, 1.3, **2.8** (2.5; 2.9; 3.0) | 0.9, 1.6, **4.1** | 0.9, 1.6, **5.0** | 1.0, 2.3, **15** (11; 18; 14) |
| the farm's deltas, 170,000 | 0.4.0 | 0.1, 0.5, **3.8** | 0.1, 0.5, **3.1** | 0.1, 0.5, **2.7** | 0.2, 1.0, **29** |
| | new | 0.1, 0.4, **1.6** | 0.2, 0.5, **1.8** | 0.1, 0.5, **1.9** | 0.2, 0.9, **24** |
| the farm's first versions, 4,100 | 0.4.0 | 0.4, 2.0, **10.2** | 0.4, 1.8, **8.8** | 0.3, 1.6, **6.7** | 0.4, 1.8, **10.0** |
| | new | 0.3, 1.7, **6.0** | 0.4, 1.8, **5.3** | 0.3, 1.5, **5.2** | 0.4, 1.9, **9.6** |

| without a fault, by seed | 0.4.0 | new |
|---|---|---|
| stolen cores of a node: median; most | 0.3, 0.2, 0.2; 4.1, 3.2, 4.6 | 0.1, 0.1, 0.1; 1.9, 1.0, 2.4 |
| nodes' CPU ms for each saved MB | 12.0, 11.4, 10.1 | 11.6, 11.2, 10.8 |

**Every goal of 2 is missed, and the first column overstates the gain.** The worst node lost fewer cores in each new run. Part of that may be the effect, since a node that is passed over asks for less. But three other runs of the new design met a node that lost 3.6 to 4.8 cores,
and their saves had a p99 of 4.8, 4.5 and 7.1. Two of them had the [relay of pushes](../decisions/relayed-pushes.md), and used 13.2 and 13.9 CPU ms/MB; the third is the first period of the mounts' run.
Only the last column has the same fault in both. There the p90 of saves falls to a fifth, and syncs gain nothing.

The new code failed three replayed saves, whose staged content was on the killed node. 0.4.0 failed 95 operations, most of them beside the slow replica in its third run, where locks ended with an unknown outcome and artists stopped.
In the new code's 15.6, other tenants took three cores of a second replica while the first was paused.

| ms, seed 3, no fault | `save`: typical | slowest 2%: 0.4.0 | new | `sync`: typical | slowest 2%: 0.4.0 | new |
|---|--:|--:|--:|--:|--:|--:|
| **whole command** | **205** | **4,899** | **606** | **86** | **663** | **281** |
| least on these machines | 124 | | | 66 | | |
| the same artist's last command | 1 | 1 | 63 | 1 | 2 | 1 |
| process start and exit; the client alone | 23 | 36 | 78 | 41 | 205 | 152 |
| connections, TLS, LAN; the handler awaits the body | 23 | 136 | 88 | 35 | 437 | 107 |
| the holder's job queue | 1 | 1,627 | 74 | | | |
| jobs at this site | 28 | 2,438 | 112 | 1 | 1 | 2 |
| other nodes of this site | 11 | 427 | 33 | 8 | 18 | 20 |
| the WAN; the other site's jobs and commit | 120 | 232 | 157 | | | |

The typical columns are the new code's; 0.4.0's typical save took 187 ms in that run, and its sync 90. Half of the nodes used under 2.4 cores, 90% under 2.9, and the last 3.1. The median one had 4.3 idle cores, sent 124 MB/s, and had a busy disk for 12% of the time.
Eleven of the 36 announced slowness in those 30 s.

## 300 mounts

One run of the new code. Five million files were saved in 172 s. Twelve more machines of eight cores then ran 25 mounts each, from the load's 30th second. **All 300 finished.**

| s | half | 90% | the last |
|---|--:|--:|--:|
| mounted | 0.7 | 1.6 | 2.1 |
| listed a tenth | 39 | 41 | 46 |
| read 1% | 171 | 219 | 222 |

| p50, p99 by period of 30 s | before | listing | reading | | | |
|---|---|---|---|---|---|---|
| `save` | 1.1, 7.1 | 1.5, 8.8 | 1.3, 5.5 | 1.4, 4.2 | 1.4, 8.4 | 1.4, 6.0 |
| `sync` | 1.0, 5.0 | 1.4, 10.8 | 1.2, 4.2 | 1.4, 5.0 | 1.5, 5.1 | 1.3, 4.1 |
| replayed saves | 0.8, 5.1 | 1.1, 28.8 | 1.0, 6.9 | 1.1, 6.9 | 1.0, 13.0 | 1.0, 8.7 |
| cores of the median node | 2.4 | 3.0 | 3.5 | 3.5 | | |

The load ended 150 s after the mounts began, so none finished beside it. One replayed save and two reads timed out. The mounts' machines had 0.2 idle cores while they read, so they were the limit.
The last hundred were those of site c, where c11 lost 2.6 to 4.8 cores. 0.4.0 was not run with the mounts.

## 3 × 3 nodes

One run of 0.4.0 at a quarter of the saves answered the first question. Without any fault, two nodes' disks stalled by themselves for 6 to 8 s, and the worst saves waited for a sync with no job and no queue. So slowness counts syncs too.
Beside the slow node, the p99 was 31 for saves and 60 for the farm. The tail of syncs was their serial round trips, of 30 to 100 ms each.

## What stands in the way

1. **A slow replica still delays the healthy ones.** Beside c10, its neighbour c2 took 2 to 5 s to answer `FindNumber` and `ConfirmLocks`, and 2,567 of the slowest polls' 2,769 ms were calls in the site. Why c2 waited was not traced.
   The slowest saves there only waited for the same artist's earlier commands: 7,776 of 8,912 ms.
2. **Orders of the candidates differ while several replicas are slow.** In an earlier run, a lock went to the substitute five times in 5 s, and took 10 s.
3. **Without a fault, no phase leads any more.** The slowest saves have 3 times the typical time, spread over seven phases. Of the slowest syncs, half is the client's CPU time and a third its connections.
4. A client that repeats a late `save_change` at other nodes makes each holder rebuild the content again; see [job transfer](../decisions/job-transfer.md).

[One machine](standard-load.md#after-the-work-on-slow-nodes) shows the gain beside a stalled disk. Each change's own gain was measured only on one busy machine, mostly with development builds; see its decision. Not measured at full size: twice the load, and a stalled disk as an injected fault.
