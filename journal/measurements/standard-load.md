# The standard load: 0.3.1, the bug fixes and the scheduler

`standard-load RECORDING --duration-s 90 --idle-timeout-s 0 --seed ROUND`, on an otherwise idle virtual machine of 32 AMD EPYC cores, data on tmpfs. The recording has 13 generated assets of a new seed,
12 versions each, and 112 real histories. One generator (`033c8c40`) drove three release builds in turn: `21674545` (0.3.1); `033c8c40`, with the bug fixes and job queues by deadline; and that with the compute pool,
in its state shortly before `a200c399`. Without the idle waits, the CPU time includes any background work of the preload, and lacks that after the load.

Each ratio is the p99 of wait / limit of whole commands. No command failed, no change was dropped, and no answer was wrong.

| round | build | edit | first version | sync | bisection | clone | poll | MB/s | CPU ms/MB | stored kB/MB | backlog: first; last third |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|---|
| 1 | 0.3.1 | 8.6 | 4.0 | 3.1 | 3.8 | 5.3 | 3.4 | 460 | 38.0 | 69.7 | 33; 25 |
| | fixes | 3.1 | 2.3 | 2.0 | 3.1 | 1.9 | 2.3 | 462 | 30.4 | 60.8 | 30; 27 |
| | pool | 3.2 | 2.6 | 1.9 | 2.2 | 2.1 | 2.1 | 485 | 30.6 | 65.7 | 30; 28 |
| 2 | 0.3.1 | 2.5 | 2.2 | 1.8 | 2.6 | 0.9 | 1.6 | 400 | 26.3 | 66.6 | 23; 31 |
| | fixes | 3.3 | 3.1 | 1.7 | 3.1 | 1.5 | 2.0 | 411 | 27.6 | 66.7 | 22; 33 |
| | pool | 2.4 | 2.4 | 1.7 | 2.8 | 1.0 | 2.1 | 404 | 25.6 | 64.0 | 25; 31 |
| 3 | 0.3.1 | 3.6 | 2.0 | 2.2 | 1.7 | 1.0 | 1.9 | 430 | 24.8 | 65.2 | 27; 25 |
| | fixes | 3.8 | 3.0 | 2.4 | 2.3 | 1.1 | 2.3 | 441 | 23.7 | 61.6 | 28; 30 |
| | pool | 3.8 | 2.4 | 2.9 | 1.8 | 1.0 | 1.9 | 441 | 24.2 | 68.2 | 27; 27 |
| | fixes, with idle waits of 50 s | 3.6 | 1.9 | 2.4 | 2.0 | 1.2 | 2.2 | 449 | 23.5 | 62.5 | 28; 30 |

The three rounds merged have 1,140 saves for each build. The size is that of the whole change, and a cell is the p50 in ms and the p99 of wait / limit.

| size | edits | 0.3.1 | fixes | pool | sync: 0.3.1 | fixes | pool |
|---|--:|---|---|---|---|---|---|
| < 1 KB | 26 | 114; 2.6 | 109; 1.1 | 105; 1.4 | 17; 4.3 | 16; 1.3 | 15; 1.3 |
| < 10 KB | 96 | 116; 2.7 | 109; 2.5 | 111; 1.5 | 20; 2.1 | 24; 3.0 | 19; 1.5 |
| < 100 KB | 152 | 117; 2.8 | 106; 1.6 | 108; 1.6 | 20; 2.7 | 21; 1.8 | 21; 1.8 |
| < 1 MB | 260 | 131; 3.0 | 121; 2.2 | 122; 3.0 | 24; 2.8 | 25; 2.6 | 24; 2.3 |
| < 10 MB | 39 | 180; 4.6 | 187; 4.7 | 165; 7.4 | 39; 4.0 | 34; 2.3 | 34; 2.9 |
| < 100 MB | 344 | 289; 8.6 | 255; 4.2 | 253; 5.3 | 78; 2.8 | 74; 2.0 | 73; 2.0 |
| < 1 GB | 62 | 440; 2.4 | 406; 1.5 | 385; 1.9 | 161; 2.7 | 142; 1.1 | 125; 1.2 |
| all | 979 | 160; 5.6 | 146; 3.4 | 147; 3.6 | 40; 2.8 | 38; 2.2 | 37; 1.9 |

**No gain is shown, for the queues or for the pool.** The ranges overlap. The worse merged figures of 0.3.1 come mostly from the machine's first run, which also took a quarter more CPU time for each MB; a warm-up run would have told why.
The backlog does not grow consistently. It counts replication and numbering only; in the last run, background work had not ended 50 s after the load.

## Background work

Development builds of `033c8c40` on a busy machine, so only rough. `--multiple 0.25 --duration-s 90` with idle waits, alternately with and without `recompresses`:

| seed | CPU ms/MB: with; without | of that after the load, with | stored kB/MB: with; without |
|---|---|--:|---|
| 1 | 17.3; 15.6 | 0.8 | 67.7; 65.8 |
| 2 | 22.7; 16.0 | 6.7 | 56.6; 56.8 |
| 3 | 18.2; 14.4 | 6.0 | 67.7; 67.6 |

Recompression costs 1.6 to 6.6 ms/MB, or 10 to 30% of the total, and not half. No gain in `content_bytes` shows. That is not yet a reason to delete it: the runs differ in their saves, seed 1 may have taken a pause of the worker
for its end, and it was not checked that `content_bytes` falls before a compaction.

Scrubbing gains no bytes. On one node with 364 MB stored for 5.9 GB of versions, the first cycle rebuilt everything in 24 CPU-s, or 4.0 ms for each MB of versions. Seven later cycles took 4.6 s together, or 0.11 ms/MB each.
A new node's first cycle starts during the preload, which the idle wait keeps out of the figures.

## 10,000 small files on ext4

Files of 2,000 random bytes, with 200 appended to each for the sync; two nodes, no WAN, the idle machine. The ranges overlap, so a slowdown by a quarter is not confirmed.

| s | 0.3.1 | `033c8c40` |
|---|---|---|
| `clone` | 0.78, 0.89, 0.83 | 0.96, 0.81, 0.84 |
| `sync` | 1.29, 1.52, 1.42 | 1.70, 1.46, 1.45 |

## The benchmark

It now gives a node 1 Gbit/s instead of 2, saves a quarter of the changes at another site and a third through workspaces, waits for busy files, and keeps access times, so earlier figures are not comparable.
Two thirds of the changes are still replayed, since the clients have eight cores, and a replayed change has at most the site's idle files, of 60. Replies of 0.3.1 lack `file_id`; a default in the product would give all files one id, hence the feature `optional-file-ids`.
Not measured: faults, twice the load, the default duration, and the job queues by themselves.

## After one rebuild, failover and short time slices

`f2c11515` against `21674545`, `--duration-s 55`, seeds 1 to 3, assets of a new seed, and a warm-up run first. Each round ran 0.3.1, then the new build without a fault, with a killed and with a paused node.
Only the new build's run without a fault had idle waits, of at most 70 s. Cells are the p50, p90 and p99 of wait / limit for seeds 1; 2; 3. Large is above 4 MB. A p99 of 70 to 125 commands is the worst or the second worst.

| | 0.3.1 | now |
|---|---|---|
| small edit | 1.05, 1.69, 3.01; 0.94, 1.28, 1.95; 1.02, 1.35, 2.77 | 0.89, 1.14, 1.48; 0.82, 0.99, 1.17; 0.89, 1.16, 1.49 |
| large edit | 1.03, 1.86, 3.44; 0.85, 1.51, 2.13; 0.96, 1.93, 6.47 | 0.79, 1.29, 2.55; 0.66, 1.14, 1.55; 0.81, 1.35, 1.61 |
| first version | 1.34, 2.39, 4.71; 1.05, 1.29, 1.51; 1.33, 1.78, 3.11 | 0.94, 1.29, 1.71; 0.85, 1.00, 1.22; 0.91, 1.20, 1.55 |
| small sync | 0.55, 1.19, 1.69; 0.41, 0.83, 1.15; 0.48, 0.98, 1.90 | 0.49, 0.83, 1.72; 0.36, 0.59, 0.77; 0.44, 0.90, 1.45 |
| large sync | 0.67, 1.20, 3.04; 0.55, 0.86, 1.35; 0.59, 1.28, 1.98 | 0.83, 1.60, 3.09; 0.62, 0.83, 1.10; 0.74, 1.34, 2.90 |
| nodes' CPU ms/MB: during; after the load | 29.8; 26.9; 26.9, without the later work | 11.8 + 5.8; 10.8 + 5.8; 10.7 + 7.0 |
| stored kB/MB | 71.0; 81.8; 86.7 | 72.6; 79.6; 89.1 |

- **Large syncs are slower than in 0.3.1 at the median, by 13 to 25%, for every seed.** The likely cause is the second write of each file, into the content cache; it was not isolated.
- The work after the load is a third of the CPU time: the deferred rebuilds, recompression and the scrub. It was not split, and in the third run it had not ended after 70 s. The deferred pass starts after 600 s of load, so these waits lack its effect.
- The slowest saves are still those of the PNG, at 310 to 390 ms; see [time slices](../decisions/time-slices.md#what-decides-the-p99-now).
- The host delayed the virtual CPUs four times as long in rounds 1 and 3 of the new build as in round 2, whose figures are the best.
- Not measured: twice the load, the default duration, and the later commits, among them the workspace's new `sync`.

## After spare copies and parity

`1903378c` against `dd95bd8f`, alternately on an idle machine, `--duration-s 55`, seeds 1 to 3, one recording of a new seed, and no warm-up. No command failed. Cells are seeds 1; 2; 3, with 190 to 223 edits in a run, so a p99 is the second or third worst.

| | `dd95bd8f` | `1903378c` |
|---|---|---|
| `save` of edits: p50 | 0.81; 0.82; 0.86 | 0.86; 0.81; 0.86 |
| p99 | 1.81; 1.68; 2.06 | 1.64; 1.40; 2.05 |
| `save` with a first version: p99 | 1.38; 1.30; 1.35 | 1.24; 1.27; 1.74 |
| `sync` of edits: p50 | 0.52; 0.57; 0.56 | 0.55; 0.45; 0.52 |
| p99 | 1.90; 1.30; 1.61 | 3.06; 1.18; 1.86 |
| bisection step: p99 | 2.29; 1.23; 1.20 | 2.45; 1.53; 1.05 |
| `clone`: worst | 1.85; 1.40; 1.27 | 2.86; 1.30; 1.46 |
| saved MB/s | 540; 399; 463 | 555; 398; 457 |
| nodes' CPU ms/MB during the load | 11.4; 12.3; 10.9 | 14.8; 14.5; 13.5 |
| seed 3, from idle to idle | 17.4 | 19.9 |
| stored kB/MB, without spares and parity | 52.7; 72.4; 81.0 | 57.4; 71.0; 78.1 |
| peak of the tmpfs, GiB | 40; 42; 38 | 65; 66; 61 |

- **No gain in latency shows**: the ranges overlap, and the worst run of syncs is the new build's.
- **The nodes' CPU time rose by 18 to 31% for every seed**, and the space by 23 to 25 GiB. Spare copies and parity are the likely cause; neither was isolated.
- The slowest saves by ratio are edits of the 25 MB and 1.4 MB files, in both builds.

`2ca761b9` ran with a node killed or paused from 11 s to 52 s, alternately, on another machine of the same type and with a new recording. It has no run without a fault. None of the 6,674 commands failed or took over 1 s.

| p99 of wait / limit | killed | paused |
|---|---|---|
| `save` of edits | 2.61; 1.57; 2.11 | 1.35; 1.47; 2.00 |
| `save` with a first version | 1.51; 1.46; 1.50 | 1.32; 1.37; 1.62 |
| `sync` of edits | 2.88; 1.29; 2.32 | 1.69; 1.42; 1.27 |
| bisection step | 2.81; 1.18; 0.93 | 1.56; 1.18; 0.92 |
| `clone`: worst | 2.99; 1.46; 1.44 | 1.18; 1.43; 1.46 |

- A paused node now costs no more than the noise between runs. In each run with a kill, the worst save coincides with the node's restart, not with its death.
- The host delayed the virtual CPUs of the first run with a kill for 86 s, and those of the other two for under 5 s.
- The backlog grew to 156 to 206 items while the node was away. Its drain was not measured.

## With the check for stale edits

Until `484dc900` the artists passed `--trust-parents`, so all figures above lack the default's check for stale edits. Now they save with the defaults, and repeat a refused save with that option; 0 to 7 saves of a run are refused.
All runs below are release builds on an idle machine, with `--duration-s 55` and assets of seed 91. Cells are the p50, p90, p99 and maximum of wait / limit. One run has 232 to 250 saves, so its p99 is the third worst.

**The option had hidden half of the tail, and a bug.** The p99 of saves rose from 1.6 to over 3, and a change of eight files and 155 MB took 2.4 to 3.0 s.
In five of five runs of seed 1, a save failed with `No such file or directory`, because a download of the check had evicted a compared version from the cache. Short runs on a busy machine did not reproduce it.

Each change against its parent, alternately:

| change | seeds | before | after |
|---|---|---|---|
| a parallel and cheaper check (`bd5bd870`, timed before its rebase): saves | 1 and 3, merged | 0.88, 1.37, 3.12, 5.39 | 0.86, 1.26, 2.02, 2.96 |
| syncs | | 0.47, 0.96, 2.01, 2.80 | 0.47, 0.86, 1.50, 1.95 |
| requests that are independent of a returning owner (`73cc7802` to `b17843be`), with a kill: the worst replayed save after the return | 2; 3 | 16.6; 1.8 | 7.2; 1.5 |
| the worst replayed read | | 1.9; 3.4 | 1.2; 1.3 |
| the worst `save`, without the cheaper check | | 5.2; 6.7 | 5.5; 8.3 |
| `f06ad0cb` to `f6bf5c63` with the check's concurrent downloads, one run: saves | 1 | 0.87, 1.23, 2.18, 3.33 | 0.85, 1.22, 2.13, 2.64 |
| CPU ms/MB from idle to idle (of it after the load); that range skips the recompression of small contents beside large ones | | 17.05 (4.81) | 15.42 (3.36) |
| stored kB/MB | | 56.8 | 56.5 |
| the same build with client caches of 20 GiB in place of 512 MiB: saves | 1 | | 0.85, 1.16, 2.10, 2.78 |

The larger cache helps only edits above 100 MB, whose worst fell from 1.93 to 1.33. The hedged uploads and the polls of one round were not timed by themselves.

### What spare copies, parity and recompression cost

`484dc900`, seed 1, one run each, from idle to idle. The default was the machine's first run, and the host delayed its virtual CPUs for 35 s against 2 to 5 s. `f06ad0cb` took 17.05 with the defaults, so the differences are upper bounds.

| | default | `spare_bytes_max=0` | `parity_interval_s=0` | `recompresses=false` |
|---|--:|--:|--:|--:|
| CPU ms/MB (after the load) | 18.7 (5.3) | 15.8 (4.8) | 15.9 (4.5) | 15.4 (3.2) |
| stored kB/MB | 58.0 | 57.8 | 57.2 | 57.6 |
| peak of the nodes' directories, GiB | 36.2 | 22.2 | 27.5 | 36.0 |
| p99 of saves; syncs | 3.6; 1.9 | 3.3; 1.6 | 3.8; 1.9 | 3.3; 1.5 |

The directories of 0.3.1 peak at 14 GiB. Spare copies and parity explain the rest, and neither shows in the tail.
At twice the load (40 s, 1,093 MB/s), saves had 1.65, 3.16, 9.6, 27.9 and syncs 1.80, 5.04, 12.9, 18.0. Even a bisection step without a file took 1 s, so the clients' eight cores are a suspect; that was not isolated.

0.3.1 with a fault, seed 1: saves 1.08, 2.11, 3.64, 4.55 with a kill and 1.02, 1.87, 4.77, 13.5 with a pause; syncs 0.62, 1.30, 2.26, 2.45 and 0.65, 1.59, 2.29, 3.82.
It turns a suspected edit into a second head, so its artists still pass `--trust-parents`, which favours it.

## The release: 0.4.0 against 0.3.1

`c15ca6bf` and `21674545` alternately, 0.3.1 first, `--duration-s 85 --idle-timeout-s 1`, seeds 1 to 3, assets of the new seed 113. No command failed, and no run was discarded.
The machine ran nothing else, but its host delayed the virtual CPUs for 169, 45 and 54 s in the runs of 0.3.1, and for 150, 54 and 59 s in the others; most runs above had under 8 s. 25 of the 1,088 saves were refused as stale and repeated.

| | count | 0.3.1: p50, p90, p99, maximum | 0.4.0 | p99 by seed: 0.3.1 | 0.4.0 |
|---|--:|---|---|---|---|
| all saves | 1,088 | 1.04, 1.96, 4.60, 8.52 | 0.92, 1.34, 2.23, 4.33 | 5.25; 3.23; 4.26 | 2.72; 1.86; 2.39 |
| edits below 0.1 MB | 300 | 0.96, 1.43, 2.58, 7.95 | 0.88, 1.08, 1.48, 1.91 | | |
| below 4 MB | 262 | 1.05, 1.55, 3.94, 7.47 | 1.00, 1.40, 2.23, 2.72 | | |
| below 100 MB | 305 | 1.17, 2.97, 5.43, 8.52 | 0.93, 1.63, 2.80, 4.33 | | |
| larger | 66 | 0.64, 1.63, 4.60, 4.60 | 0.60, 1.06, 3.25, 3.25 | | |
| with a first version | 155 | 1.15, 1.90, 3.32, 3.38 | 0.92, 1.26, 2.09, 2.47 | | |
| all syncs | 1,088 | 0.59, 1.40, 2.56, 6.34 | 0.53, 0.98, 1.86, 2.59 | 3.28; 2.30; 1.99 | 2.06; 1.56; 1.59 |
| bisection steps | 140 | 0.84, 1.79, 6.04, 6.67 | 0.56, 1.12, 1.79, 2.48 | 6.67; 2.22; 1.90 | 2.48; 1.23; 1.79 |
| clones | 23 | 0.88, 1.37, 2.07, 2.07 | 0.83, 1.40, 2.03, 2.03 | 2.07; 1.06; 1.37 | 2.03; 1.40; 1.58 |
| polls | 2,599 | 0.49, 1.18, 2.56, 5.17 | 0.40, 0.77, 1.45, 4.10 | 3.20; 1.96; 2.11 | 1.56; 1.09; 1.66 |

| by seed | 0.3.1 | 0.4.0 |
|---|---|---|
| saved MB/s | 516; 396; 457 | 548; 407; 456 |
| nodes' CPU ms/MB during the load | 33.2; 28.6; 24.8 | 13.5; 14.3; 14.1 |
| stored kB/MB | 60.5; 67.0; 67.2 | 54.3; 63.9; 72.1 |
| peak of the nodes' directories, GiB | 17; 16; 15 | 44; 41; 41 |
| backlog: first, last third | 31, 26; 19, 23; 29, 26 | 25, 22; 26, 27; 27, 25 |

One run each of 0.4.0 with seed 1:

| | saves | syncs | bisection; clone; poll: p99 | host's delay, s |
|---|---|---|---|--:|
| kill, 55 s | 0.92, 1.53, 3.37, 4.56 | 0.60, 1.26, 2.32, 2.94 | 2.54; 1.66; 1.93 | 107 |
| pause, 55 s | 0.86, 1.16, 2.23, 2.32 | 0.47, 0.83, 1.43, 1.54 | 1.85; 1.18; 1.11 | 7 |
| twice the load, 35 s, 1,140 MB/s | 1.40, 2.63, 7.79, 20.1 | 1.33, 3.48, 6.26, 18.1 | 5.65; 2.81; 7.79 | 1 |

**What stands in the way.** The slowest saves are edits of the files of 11, 28 and 1.4 MB, and changes of several files; the same saves are slow in every run of a seed, so their own work matters more than queues.
With a kill, four of the five slowest saves start within 2 s of the node's return. At twice the load, two saves of 29 MB took 4.5 and 5 s, and the cause was not found.
Not measured: `c15ca6bf` from idle to idle, the default duration, repeated runs with faults, and later commits.

### Large trees and mounts with release builds

`f6bf5c63` with the check's concurrent downloads; a million files, on tmpfs. Four jobs ran at once on disjoint groups of 6 to 10 cores of an otherwise idle machine. Five million files were not measured again.

- `large-tree`: the first save took 105 s, and sent 0.77 of the stored bytes (goal 0.7). A branch at depth 10 is listed in 7.8 s. A rename of 100,000 files took 11.3 s; an earlier run had 0.80 s for the slowest lock beside it.
- `mount`: a cold walk lists 70,000 to 86,000 files a second, and a large file is read cold at 578 to 614 MB/s. **A scattered small file takes 2.3 to 3.1 ms cold**, ten times as long as one in turn.

## After the work on slow nodes

0.4.0 (`4838204f`) and `3313876b` alternately, 0.4.0 first, on an idle machine of 32 cores, with seeds 1 to 3 and the newer generator. The runs lasted 35 s without a fault, 30 s with one, and 22 s at twice the load, without idle waits. No command failed.
**The recording is lighter than those above**: it has the output of `generate-assets`, of seed 11, with one compressed file, in place of the 13 real-size files. So only the pairs compare. The host delayed the virtual CPUs for 5 to 15 s in each set of four runs.
Cells are the p50, p90 and p99 of wait / limit, with each run's p99. There are 395 to 563 saves and as many syncs, and about 1,000 of each replayed kind.

| | code | `save` | `sync` | replayed saves | first versions read by the farm | nodes' CPU ms/MB |
|---|---|---|---|---|---|---|
| no fault | 0.4.0 | 0.79, 1.00, **1.44** (1.4; 1.1; 1.5) | 0.39, 0.66, **1.20** (1.5; 1.0; 0.8) | 0.97 | 1.02 | 8.2; 10.0; 9.0 |
| | new | 0.78, 0.99, **1.20** (1.1; 1.2; 1.5) | 0.40, 0.57, **0.87** (0.8; 0.9; 0.9) | 0.90 | 0.87 | 8.1; 8.9; 9.4 |
| `slow` | 0.4.0 | 0.79, 1.00, **1.30** (1.2; 1.3; 1.6) | 0.39, 0.58, **0.90** | 1.07 | 0.72 | 8.2; 10.5; 9.3 |
| | new | 0.78, 1.00, **1.20** (1.2; 1.1; 1.2) | 0.40, 0.54, **0.82** | 0.96 | 0.90 | 9.4; 11.2; 10.7 |
| `stall` | 0.4.0 | 0.80, 1.04, **7.28** (7.5; 5.8; 7.3) | 0.38, 0.56, **0.94** | 8.43 | 0.98 (17.2; 0.6; 1.0) | 7.9; 11.4; 10.2 |
| | new | 0.77, 0.97, **1.16** (1.1; 1.1; 1.2) | 0.39, 0.56, **0.83** | 0.97 | 1.23 (1.0; 1.3; 1.1) | 8.2; 10.9; 11.3 |
| twice the load | 0.4.0 | 0.82, 1.10, **2.10** (3.1; 1.4; 1.7) | 0.47, 1.20, **2.83** (3.3; 1.4; 1.9) | 1.11 | 2.49 | 7.8; 7.7; 8.2 |
| | new | 0.78, 1.00, **1.39** (1.4; 1.2; 1.3) | 0.45, 0.86, **1.68** (1.8; 1.0; 1.7) | 1.04 | 1.80 | 7.2; 7.6; 8.1 |

- **Only the stalled disk shows a gain beyond the ranges**, of six to eight times for saves. The saves at twice the load are better in each pair.
- Beside the slow node, the CPU time for each MB rose by 7 to 15%, and by 12% on average, against a limit of a tenth. It did not rise without a fault.
- With this recording, twice the load does not saturate the nodes. So a uniform overload still has no fair comparison, and neither have the 13 real-size files.

## After the fixes to the paths of saves and reads

The fixes added a lookup of a save's predecessors, a request timer and a queue for uncached rebuilds, and changed the stale check's chunking and a proxy's memory limit.
0.4.0 (`4838204f`, old) and the new code ran alternately, old first, without a warm-up, on an idle machine of 32 cores. The new code is `e6e87251` for seeds 1 to 3, and `0ecbc93f` for seeds 4 to 8, on a second machine.
The recording has the output of `generate-assets --seed 17` and the corpus of small assets. Both sides used release builds and the new `deltastore-bench standard-load --scratch /dev/shm --idle-timeout-s 0`; "uncached" adds `--set content_cache_bytes=0`.
The runs saved 245 to 410 MB/s. No command failed, and no run was discarded. The two machines cost about 17 core-hours, with the builds.

Cells are the pooled p50, p90 and p99 of wait / limit from `--samples`, with each run's p99. Saves and syncs include first versions, and number 517, 336 and 609 each in the three sets.

| | code | `save` | `sync` | edits read by the farm: p99 | first versions read by the farm: p99 | nodes' CPU ms/MB during the load |
|---|---|---|---|---|---|---|
| defaults, 40 s, seeds 1 to 3 | old | 0.80, 1.03, **1.50** (1.16; 1.45; 1.61) | 0.41, 0.68, **1.19** (1.51; 0.92; 0.94) | 0.33 (0.30; 0.40; 0.34) | 1.05 (1.09; 0.80; 0.88) | 7.3; 10.3; 8.8 |
| | new | 0.77, 0.97, **1.29** (1.11; 1.19; 1.51) | 0.38, 0.56, **0.88** (0.88; 0.94; 0.85) | 0.29 (0.29; 0.29; 0.30) | 0.93 (0.89; 0.87; 1.06) | 7.6; 9.6; 8.3 |
| uncached, 25 s, seeds 1 to 3 | old | 0.79, 1.01, **1.35** (1.30; 1.44; 1.25) | 0.39, 0.54, **0.83** (0.78; 0.87; 0.73) | 0.32 (0.32; 0.33; 0.30) | 0.81 (0.65; 0.91; 0.59) | 8.4; 11.9; 11.2 |
| | new | 0.78, 1.00, **1.23** (1.20; 1.23; 1.20) | 0.40, 0.60, **0.89** (0.81; 1.06; 0.83) | 0.34 (0.28; 0.41; 0.40) | 1.05 (0.92; 1.05; 1.09) | 8.8; 12.3; 10.7 |
| uncached, 30 s, seeds 4 to 8 | old | 0.79, 1.00, **1.37** (1.14; 1.20; 1.51; 1.41; 1.22) | 0.39, 0.64, **1.08** (1.27; 1.01; 1.17; 0.86; 0.82) | 0.28 (0.27; 0.25; 0.33; 0.23; 0.31) | 0.80 (1.51; 0.64; 0.60; 0.49; 0.60) | 10.6; 9.3; 9.3; 10.2; 8.6 |
| | new | 0.79, 0.99, **1.22** (1.10; 1.13; 1.48; 1.32; 1.10) | 0.40, 0.61, **0.96** (0.93; 0.96; 1.32; 0.78; 0.88) | 0.29 (0.23; 0.32; 0.29; 0.24; 0.36) | 0.87 (0.84; 0.70; 1.14; 0.55; 1.07) | 10.8; 10.7; 10.0; 9.7; 8.7 |

- **Saves and syncs show no slowdown beyond the old code's ranges.** The p99 of saves is lower in all 11 pairs, and still above the goal of 1.
- The mean CPU time for each MB changed by −4%, +1% and +4% in the three sets, within the ranges. The worst pair, of seed 5, has +15%.
- **Uncached reads of first versions may have a longer tail: their p99 is higher in seven of eight pairs.** In seeds 1 to 3, the median p99 of both kinds of uncached farm reads lay above the old range, so seeds 4 to 8 were added. There both lie within it.
  In those seeds, the new code's slowest first versions exceed 16 MiB, and that class has a pooled p99 of 1.28 against 1.30, and a maximum of 2.80 against 1.51. A run's p99 is its third-slowest such read. No cause was isolated.
- The host delayed the virtual CPUs for 33 s in the old code's two runs of seed 2, for 15 s in the new code's of seed 1, and otherwise for at most 5.2 s.
- Not measured: faults, overload, the 13 real-size files, the CPU time after the load, and `deltastore proxy`, which this load does not use.
