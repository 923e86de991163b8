# Time slices

## Problem

The compute pool orders the steps of one process. Yet it gave no gain under the standard load, where nine nodes share 24 cores and all commands share 8: the kernel decides between processes,
and between a pool and the threads that serve the network. A small command wakes a thread about 30 times, and each wake-up waited for the rest of a worker's slice of 3 ms.

## Options

A save and a sync of one byte without a WAN, on 8 cores beside 16 busy loops. Medians of 25, in ms; alone they take 22 and 21.

| | save | sync |
|---|--:|--:|
| default slices | 98 | 72 |
| slices of 0.5 ms | 72 | 64 |
| **slices of 0.1 ms** | 68 | 60 |
| default slices, the loops at nice 5 | 60 | 47 |
| 0.1 ms, the loops at nice 5 | 44 | 39 |

The standard load for 50 s on an idle machine of 32 cores, three seeds, alternately. Each cell has the three runs' wait / limit. All four builds rebuild a client's delta once.

| | small sync, p90 | poll, p90 | small save, p90 | all syncs, p99 | all edits, p99 | nodes' CPU ms/MB |
|---|---|---|---|---|---|---|
| before | 0.84, 0.73, 0.85 | 0.93, 0.66, 0.76 | 1.20, 1.09, 1.14 | 2.75, 1.30, 1.71 | 1.86, 1.58, 2.13 | 13.8, 13.3, 11.6 |
| the generator's own work at `SCHED_IDLE` | 0.83, 0.70, 0.91 | 0.79, 0.69, 0.73 | 1.20, 1.02, 1.15 | 1.66, 1.31, 2.29 | 1.86, 1.48, 2.40 | 13.1, 13.6, 11.8 |
| **and short slices** | 0.67, 0.61, 0.84 | 0.62, 0.59, 0.67 | 1.09, 1.02, 1.13 | 1.62, 1.03, 2.45 | 1.73, 1.63, 2.19 | 13.4, 13.2, 11.9 |
| and workers at nice 5 | 0.67, 0.53, 0.76 | 0.63, 0.55, 0.68 | 1.06, 1.04, 1.12 | 1.22, 1.02, 1.93 | 1.63, 1.56, 1.99 | 13.7, 13.1, 12.1 |

The third row also has recompression at level 16, which hardly runs within 50 s. A p99 is of about 200 commands, so it is nearly the second worst.

## Decision

Short slices lowered the p90 of small syncs and of polls for every seed, by about an eighth, and change no thread's share of CPU time. They do nothing for the p99, which large compressed files decide.

Nice 5 was a little better again for every seed, but inside the range. It was not taken: beside a build or a render in the same scheduling group, a large save would get a third of its share.
`SCHED_IDLE` pools, which an earlier prototype had, would starve there.

I expected much from moving the generator's own work, 1.4 cores against the commands' 1.9. It shows no gain beyond the range.

## What decides the p99 now

The slowest edits are of the PNG, the FBX and the EXR. A save of the PNG of 24 MB, whose limit is 226 ms, on a busy machine:

| stage | ms |
|---|--:|
| start, scan and hash | 35 |
| tokenize the base and the target, and match | 125 |
| send the delta | 15 |
| the origin's rebuild | 95 |
| the round trip between sites | 80 |

The stages are serial. The delta's header holds both layouts, so nothing leaves before both scans end, and the confirmation follows the rebuild. Kernel time, mostly page faults, is 42% of the client's.
