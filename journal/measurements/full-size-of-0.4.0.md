# The target at full size, for 0.4.0

The questions, the method and the least times are those of [where the time goes](where-the-time-goes.md), except that artists now save with the default check for stale edits.
Every run had other machines, and their stolen cores decide more than the code does. So these runs cannot rank two commits by their p99.

## The final code

One run of `a23cbcd6`, a release build, with 438 saves a second and a minute for each period. The killed node holds no replica of the depot, and the paused one does. No command failed.

| wait / limit: p50, p90, p99 | no fault | a node killed | a replica paused, and the killed node catching up | that replica catching up |
|---|---|---|---|---|
| `save` of edits, 800 a period | 1.1, 2.1, **8.9** | 1.1, 1.9, **8.4** | 1.1, 1.9, **12.2** | 1.0, 1.8, 10.7 |
| `save` with a first version, 130 | 1.6, 3.3, 6.4 | 1.3, 3.0, 24.7 | 1.3, 2.7, 6.0 | 1.4, 2.3, 16.9 |
| `sync` of edits, 800 | 1.1, 2.8, **7.1** | 0.9, 2.6, **14.1** | 1.0, 1.9, **4.8** | 0.9, 1.9, 9.7 |
| polls, 6,000 | 0.9, 2.3, 8.9 | 0.7, 2.0, 9.9 | 0.7, 1.6, 3.7 | 0.7, 1.6, 11.9 |
| locks, 180 | 1.8, 4.2, 13.1 | 1.6, 6.3, 13.6 | 1.8, 8.4, 19.9 | 1.8, 8.1, 47.0 |
| replayed saves, 11,000 | 0.8, 1.4, 17.9 | 0.8, 1.6, 62.4 | 0.8, 1.4, 14.0 | 0.8, 1.1, 3.5 |
| stolen cores of a node: median, most | 0.8, 3.5 | 0.5, 4.2 | 0.4, 2.5 | 0.4, 2.4 |

| ms, without a fault | `save`: typical | slowest 2% | `sync`: typical | slowest 2% | poll: typical | slowest 2% |
|---|--:|--:|--:|--:|--:|--:|
| **whole command** | **205** | **3,978** | **94** | **516** | **43** | **559** |
| least on these machines | 124 | | 66 | | 31 | |
| the same artist's last command | 1 | 830 | 1 | 1 | 1 | 5 |
| process start and exit; the client alone | 27 | 51 | 48 | 111 | 13 | 72 |
| connections, TLS, LAN; the handler awaits the body | 27 | 174 | 37 | 84 | 20 | 138 |
| the holder's job queue | 0 | 2,031 | | | | |
| jobs at this site | 27 | 373 | 1 | 2 | 1 | 2 |
| other nodes of this site | 10 | 319 | 8 | 319 | 8 | 341 |
| the WAN; the other site's jobs and commit | 113 | 200 | | | | |

The typical command now takes 1.4 to 1.7 times the least; it was 1.8 to 2.0. Half of the nodes used under 1.7 cores, 90% under 2.5, and the last 2.8. The median one had 4.8 idle cores, sent 104 MB/s, and had a busy disk for 6% of the time.

**The p99 is no better than before, and for saves it is worse** (4.2, 5.5 and 10.6 then). The last ones were last because of one slower machine: c10 had the longest phase of 38 of the 64 slowest saves, and other tenants took up to 4.2 of its cores.
In twelve more it was at b7, the replica that was paused. Over all periods, the saves' p99 was 3.8 at site a, 8.7 at b and 20.7 at c.

## The other runs

| code and size | stolen cores: median, most | saves: p50, p99 | syncs: p50, p99 |
|---|---|---|---|
| 3 × 3 nodes, a quarter of the load: `906e3bd2`, without the check | 0.7, 3.9 | 1.1, 9.8 | 1.2, 10.2 |
| the same machines: `c1bb3820` | 0.7, 3.8 | 1.1, 2.9 | 1.0, 3.5 |
| full size, with five million more files: `f06ad0cb`, built with `lto = "off"` | 0.5, 2.7 | 1.7, 14.4 | 2.3, 7.9 |
| the same tree: about `c15ca6bf`, before the last fix | 1.5, 4.2 | 2.2, 22.2 | 2.7, 29.2 |
| that run with 300 mounts, site b stalled | | 2.3, 28.6 | 2.7, 28.0 |

- `lto = "off"` also turns off inlining between the codegen units of one crate, and doubled the nodes' user time. That run showed that hedging large uploads feeds an overload.
- Both runs with the tree found [a replica that never caught up](../bugs/replication/resumed-replica-never-catches-up.md), before their mounts began.
- So the mounts have no clean run. Those of site b failed to mount. The other 200 listed their tenth in 55 to 75 s, and had read 27 to 59% of their files when they were stopped after 170 s. In the first run their machines spent half of their cores in the kernel.

## What stands in the way

1. **A large save waits for its owner's job queue**, however slow that machine is. A second attempt doubles its work at three sites, so it needs a way to move a file to an idle holder instead.
2. A slow replica still delays 1 to 2% of the polls, and the log's rounds.
3. The handshakes of each command, and the check for stale edits.

Not measured: twice the load, and how a rebuild grows with the number of nodes on separate machines.
