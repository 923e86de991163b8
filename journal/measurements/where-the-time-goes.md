# Where the time goes at full size

## Questions

The standard load on one machine is a seventeenth of the target's saves. These need separate machines:

1. At 500 saves a second on 3 × 12 nodes, what is the p99 of wait / limit, also with a node killed or paused, and in which phase do the slowest commands wait?
2. Do one depot's three catalog replicas at each site carry that load, 6,000 polling clients, and 300 mounts of five million files?
3. Which resource ends first beyond that load?

A cluster of 3 × 3 nodes at a quarter of the load has the same load on each node, and is used where that suffices.

## Method

`studio-day` on 63 virtual machines: 3 × 12 nodes of eight cores with HTTPS and default settings, 18 replaying generators, and nine machines with 72 artists and 6,000 polling clients. Sites are 80 ms apart, with 1 Gbit/s for each node.
500 versions a second are offered, and 430 to 450 are saved, since a change takes only idle files: 7.5 GB/s of versions, in one depot. The farm fetches each edit five times and each new file once, 2,000 reads a second, and 27 generators each read every change.
Files have up to 108 MB. Artists pass `--trust-parents`, save at their own site, and have their files on tmpfs. Limits include the delta's time at 1 Gbit/s on the LAN. The nodes are a release build without link-time optimization.

Every command is traced, and `experiments/full-size` gives each instant to the innermost activity, in the order: a job or its queue at this site, work at the first other site to answer, the WAN, a call within the site, the handler, the connection, the client.
So work that overlaps counts once. **The machines are slow in ways that a studio's are not.** Traffic passes through tunnels, and an idle TCP connect takes 5.5 to 6.8 ms. A new page costs 0.5 ms for each MB. Other tenants take 0.6 cores from the median node, and up to 4.4.

## The table

It is one run, with a minute for each period, of the code with spare copies, parity and the [rules of a busy depot](../decisions/busy-depot.md). *Typical* is the mean of the middle fifth by wait / limit, and *slowest* that of the last 2%; 1% would be eight commands.
No command failed. In the pause, two of 11,000 replayed changes timed out.

| ms, without a fault | `save`: typical | slowest | `sync`: typical | slowest | poll: typical | slowest |
|---|--:|--:|--:|--:|--:|--:|
| **whole command** | **220** | **1,326** | **118** | **531** | **61** | **392** |
| its latency limit | 186 | 254 | 87 | 60 | 50 | 51 |
| **least on these machines** | **124** | | **66** | | **31** | |
| waiting for the same artist's last command | 1 | 357 | 1 | 1 | 1 | 3 |
| computing: process start and exit | 12 | 24 | 11 | 19 | 8 | 21 |
| computing: the client alone, with its files | 14 | 41 | 37 | 28 | 5 | 11 |
| sending and waiting: connections, TLS, LAN | 27 | 77 | 45 | 128 | 29 | 104 |
| sending: the handler awaits the body | 5 | 69 | 1 | 0 | 0 | 1 |
| waiting: the holder's job queue | 0 | 160 | 0 | 0 | 0 | 0 |
| computing and disk: jobs at this site | 29 | 182 | 3 | 12 | 2 | 12 |
| waiting: other nodes of this site | 12 | 211 | 21 | 343 | 15 | 240 |
| waiting: the WAN | 97 | 164 | | | | |
| the other site's jobs and commit | 24 | 42 | | | | |

The least time counts 7 ms for a process and 6 for a round trip in the site. A save of 13 MB has three round trips for its request, one for each site's commit, the WAN's 80 ms, and two passes at 4 GB/s.
A poll has the request and one round for the quorum. A sync of 17 MB adds a second connection, two such passes, and its new pages. So **the typical command takes 1.8 to 2.0 times the least, and the slowest 8 to 13 times that.**

| wait / limit: p50, p90, p99 | no fault | a node killed | a node paused, and the killed one catching up |
|---|---|---|---|
| `save` of edits, 790 a period | 1.2, 2.1, **4.2** | 1.2, 2.1, **5.5** | 1.2, 2.4, **10.6** |
| `save` with a first version, 150 | 1.6, 3.1, 8.7 | 1.7, 3.5, 14.0 | 1.7, 3.8, 16.1 |
| `sync` of edits, 790 | 1.4, 3.2, **7.8** | 1.4, 3.0, **5.5** | 1.4, 2.6, **5.6** |
| polls, 6,000 | 1.2, 2.8, 6.3 | 1.2, 2.6, 5.1 | 1.1, 2.4, 4.9 |
| replayed saves, 11,000 | 0.8, 1.4, 4.1 | 0.9, 1.6, 9.0 | 0.9, 1.9, 12.0 |
| the farm's deltas, 120,000 | 0.2, 0.5, 1.7 | 0.2, 0.6, 2.0 | 0.2, 0.7, 5.6 |

| the 36 nodes, without a fault | half are below | 90% | the last |
|---|--:|--:|--:|
| cores of `deltastore` | 2.0 | 2.7 | 3.4 |
| cores of the tunnel | 0.4 | 0.5 | 0.7 |
| cores that other tenants took | 0.6 | 2.1 | 3.7 |
| idle cores | 4.6 | 5.3 | 5.5 |
| share of the time in which a task waited for a core | 14% | 28% | 40% |
| MB/s sent | 113 | 140 | 152 |
| MB/s written; share of the time in which the disk was busy | 94; 7% | 102; 15% | 109; 18% |

The machines mostly wait: a node computes for a quarter of its time, which is 10 ms for each saved MB over all nodes, without the work after the load. Spare copies and parity have taken a node from 56 to 113 MB/s sent, and from 47 to 94 written, against the first run at a quarter of the size.

## Why the last ones were last

**A slower machine, mostly.** Commands are grouped by the most cores that other tenants took, in those seconds, from their client or a node that handled them:

| cores taken | saves | p50, p90, p99 | syncs | p50, p90, p99 |
|---|--:|---|--:|---|
| under 0.75 | 230 | 1.0, 1.4, 2.6 | 302 | 1.1, 1.8, 4.6 |
| to 1.5 | 200 | 1.1, 1.5, 2.3 | 184 | 1.3, 2.2, 4.3 |
| to 2.5 | 169 | 1.3, 2.2, 5.6 | 141 | 1.6, 3.2, 4.0 |
| more | 191 | 1.6, 2.6, 10.4 | 156 | 2.5, 5.9, 13.9 |

88% of the slowest saves and syncs met a machine that had lost 1.5 cores, against 46% and 38% of all. Stolen time also grows with a machine's own load, so this overstates the cause somewhat.
With a fault, 11 of the 32 slowest saves went to one node, which was not the failed one and whose disk stalled.

**More work** explains most of the rest, judging by the traces of an earlier run. A node's files exceed its cache of 2 GiB, so many bases are cold, and a job on one took 0.3 to 1.3 s. Four such jobs fill a queue.

## At the limits

Each row is one run on other machines than the last, with p50 and p99 of wait / limit.

| code and load | saves | syncs | locks | failed commands |
|---|---|---|---|---|
| before the rules of a busy depot, a quarter of the size | 1.3, 3.7 | 2.1, 8.8 | 1.6, 2.5 | 0 |
| the same at full size | 4.9, 516 | 15, 434 | 14, 187 | 18 of 21 locks |
| two of the four rules | 2.5, 524 | 2.9, 117 | 36, 265 | 20 of 122 locks |
| all four | 1.5, 8.0 | 2.0, 8.8 | 2.0, 5.0 | 0 |
| all four, twice the saves | 2.8, 158 | 4.2, 89 | 8.6, 70 | 0; 2% of the farm's reads |
| faster codec and commands, five million more files | 1.2, 4.2 | 1.5, 5.3 | 1.9, 3.2 | 0 |
| the same with 300 mounts: their first 45 s; the next | 1.6, 8.6; 1.6, 44 | 2.8, 32; 2.5, 27 | 3.6, 15; 8.9, 54 | 0 |

**The three catalog replicas end first.** They also hold a twelfth of the contents each. At twice the load, or beside the mounts, they use 4 to 5 cores, and a call that costs microseconds waits 100 to 300 ms there.

**The mounts did not finish.** Five million files took 245 s to save. None of the 300 had listed its tenth and read its 1% when they were stopped, about 140 s after their start. A mount lists in series, and a page took 137 ms on average at the node.
Fifty mounts also kept most of a machine's eight cores busy, so the test was too small on that side.

## What stands in the way

1. **Serial round trips.** Two connections and the quorum are 66 of a typical sync's 118 ms here, and each is a chance to meet a stalled core. Only a process that keeps its connections, such as the design's agent, removes the handshakes.
2. **A slow node that answers is still waited for**: as the owner of a content, as the replica of a cursor, and as the log's leader. Spare copies would allow a second attempt elsewhere, but only silence starts one.
3. **Content work on the catalog's replicas.** A replica of a busy depot should own less content, or none. `capacity` can arrange that by hand; it was not tried.
4. **Cold bases**, and the [serial stages](../decisions/save-stages.md) of a compressed file's save.
