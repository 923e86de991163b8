# The stages of a sync and of a clone

## Problem

Under the standard load the p99 of wait / limit was 1.7 for syncs, large syncs were 13 to 25% slower than those of 0.3.1, and a clone of small files took 2.7 times git's CPU time.

## Method

`experiments/downloads/steps.py`, development builds, two sites of three nodes without TLS, everything on tmpfs. The machine's load was 50 to 130 on 32 cores. The commands had eight cores and a raised
scheduling weight, but samples show at most about four of them in use, so **wall times are upper bounds, and differences under 15% mean nothing**. The standard load was not run.
Stages are from `perf` samples in intervals of 5 ms.

## Each file

Medians of three alternating runs, in ms: wall time before → after; then user + system time after. The clone is at depth 13, and the node has cached the delta of the step back.
The floor is the tiny file's 25 ms, plus one serial write at 0.84 ms/MB, which a C program needed on this tmpfs. On ext4 it needed 0.25 ms/MB.

| file | MB | limit | floor | clone | forward one | back five |
|---|--:|--:|--:|---|---|---|
| tiny.txt | 0 | 50 | 25 | 27 → 26; 4 + 18 | 27 → 25; 5 + 17 | 26 → 25; 10 + 13 |
| tiles.zip | 32 | 114 | 52 | 221 → 164; 198 + 240 | 120 → 109; 54 + 139 | 137 → 151; 116 + 169 |
| ambience.wav | 33 | 116 | 53 | 181 → 134; 65 + 180 | 124 → 108; 45 + 124 | 111 → 107; 37 + 147 |
| level.blend | 74 | 198 | 87 | 295 → 210; 136 + 249 | 265 → 247; 81 + 289 | 317 → 272; 168 + 311 |
| level.fbx | 29 | 107 | 49 | 299 → 280; 597 + 308 | 166 → 153; 247 + 143 | 189 → 161; 298 + 185 |
| level.glb | 21 | 92 | 43 | 112 → 97; 60 + 135 | 93 → 78; 36 + 104 | 97 → 76; 30 + 121 |
| level_compressed.blend | 11 | 72 | 34 | 154 → 149; 159 + 142 | 89 → 85; 79 + 95 | 82 → 98; 111 + 92 |
| ground.dds | 11 | 72 | 34 | 78 → 72; 44 + 104 | 50 → 51; 24 + 58 | 61 → 55; 15 + 78 |
| ground.exr | 56 | 162 | 72 | 396 → 326; 997 + 434 | 178 → 150; 166 + 219 | 295 → 246; 570 + 269 |
| ground.png | 21 | 93 | 43 | 248 → 201; 470 + 241 | 170 → 126; 250 + 132 | 155 → 158; 258 + 164 |
| ground.psd | 109 | 269 | 117 | 317 → 276; 314 + 403 | 264 → 172; 91 + 316 | 287 → 223; 135 + 354 |
| ground.tga | 50 | 151 | 67 | 189 → 170; 160 + 205 | 144 → 119; 45 + 182 | 169 → 124; 67 + 194 |
| ground.tif | 23 | 97 | 45 | 118 → 114; 31 + 161 | 115 → 90; 73 + 128 | 166 → 166; 257 + 160 |
| city.unity | 23 | 97 | 45 | 92 → 71; 43 + 96 | 89 → 69; 32 + 117 | 80 → 83; 54 + 107 |

| stage, ms, one run each | WAV forward: before; after | WAV clone: before; after | PNG forward, before | PNG clone, before |
|---|---|---|--:|--:|
| start, poll, first chunk | 30; 25 | 30; 30 | 25 | 30 |
| `fallocate` of the spool, and the other chunks | | 45; 40 | | 55 |
| `fallocate` of the output, on one thread | 40; 0 | 20; 0 | 15 | 20 |
| rebuild, hash, and both writes | 65; 47 | 40; 40 | 100 | 155 |
| hash of the replaced file | 5; 8 | | 5 | |
| freeing it or the spool, and the exit | 10; 8 | 10; 2 | 7 | 15 |

The PNG's forward sync spends 44% of its CPU time on deflate and 15% on page faults. The WAV's spends 38% on writes and 17% on reads.

A later series, with a faster deflate conversion too, gave 119, 148 and 105 ms forward for the PNG, the EXR and the FBX, against 121, 155 and 150 before; and 220, 322 and 220 for their clones, against 242, 352 and 265.

## Changes, each by itself

| change | gain |
|---|---|
| No `fallocate` on tmpfs. It allocated every page before the rebuild began, and the cache's copy then allocated as many again. Now the two writes overlap. | the table above, together with the next row: about 15% in the mean; none on a disk |
| Another thread frees a large temporary file. | about 8 ms of a clone's stages; the exit of a sync still waits for it |
| A pinned sync starts from a cached ancestor. | below |
| A cached file is copied while the site authorizes it. | one request's time; not measured |

**The cache's second write was only half of the explanation.** With `DELTASTORE_CACHE_BYTES=0`, the WAV's forward sync took 77 ms instead of 94 on tmpfs and 61 instead of 71 on ext4, and the compressed files gained nothing beyond the noise.

### A step back

A node computes the inverse of the links before it sends a byte. That took 200 to 300 ms, which alone is up to three times the limit. But a bisection has usually held an earlier version,
from which the stored links lead forward. So the client reads the file's log and takes the nearest cached ancestor, up to eight versions back. It does that only for a pinned sync, a file of 4 MiB or more,
and a target that is no child of the working file, since the log is one more request. It can download eight deltas in place of one.

Five versions back, with the cache holding the fourth ancestor of the target. Three alternating runs with different targets, in ms:

| | wall, before | after | nodes' CPU, before | after |
|---|---|---|---|---|
| PNG | 262, 234, 265 | 152, 179, 192 | 300 to 340 | 10 to 30 |
| EXR | 468, 428, 436 | 246, 187, 226 | 680 to 740 | 20 to 30 |
| FBX | 272, 259, 240 | 156, 148, 188 | 430 to 560 | 20 |
| PSD | 403, 387, 395 | 243, 188, 196 | 430 to 450 | 10 to 30 |
| zip | 171, 161, 159 | 109, 90, 101 | 140 to 160 | 10 |

The client's CPU time is equal, or up to 23% higher.

## Many small files

100,000 files of 700 bytes in 2,000 directories. 21% of the client's CPU time on tmpfs, and 30% on ext4, were renames: Linux takes one lock of the volume for a rename between directories, and its waiters spin.
A C program with eight threads, in µs a file, two runs:

| wall; CPU | tmpfs | ext4 |
|---|---|---|
| create in a shard, rename | 6.4 to 6.8; 41 to 48 | 16 to 17; 92 to 96 |
| create in a shard, link, unlink (chosen) | 3.2 to 4.1; 24 | 6.8 to 7.3; 52 to 56 |
| create in place (the floor, without a sync) | 1.9 to 2.4; 14 | 5.3 to 6.3; 32 to 39 |

So batches of 256 files or more are linked. After a kill a file may have both names, which is harmless because a download of one chunk never reuses its output.
A small content also enters the cache from memory, which saves an open and a read.

| s, two alternating runs: wall; CPU | tmpfs | ext4 |
|---|---|---|
| before | 4.3, 3.7; 14.3, 12.0 | 9.7, 7.1; 21.6, 28.3 |
| both changes | 3.8, 3.3; 10.8, 9.9 | 6.6, 7.6; 20.3, 20.0 |
| `git clone --no-local`, with its server | 4.5, 4.1; 5.1, 4.8 | 5.2, 5.3; 5.9, 5.8 |

**The goal of half of git's time is missed.** The CPU time fell from 2.7 to 2.1 times git's on tmpfs, and is 3.4 times on ext4, where only we sync. The two changes were not timed separately, and neither Lore nor a million files were run.

## What failed

- **A mutex around each group of 32 renames** cut the system time from 9.6 to 7.6 s on tmpfs, with the cache's change, but the wait rose from 4.4 to 6.4 s.
- **Writing through a mapping**, so that threads allocate pages in parallel: 48 MiB took 26 ms instead of 42 on tmpfs, at twice the CPU time, and 34 instead of 13 on ext4.
- **jemalloc's `thp:always`** cut the faults of compressed files by half to four fifths, and their wall time by up to 23%. It is one setting for nodes and saves too, where it had lost, so it was not taken.
- Renaming the replaced file into the cache, in place of a copy of the new one, was rejected on paper: the next save and a second workspace need the new one.

## What stands in the way

- Compressed files need 370 to 430 ms of CPU time for a step of the PNG or the FBX, and 700 to 1,400 ms for a clone of those or the EXR. On eight free cores that is about the limit, before any wait. Only a faster conversion helps.
- A step back beyond every cached version still waits for the node. The chain that a clone downloads has all those versions, but the cache keeps only the result.
- The replaced file is hashed after the rebuild. Doing that earlier would widen the time in which a write through a mapping goes unseen.
- A clone of small files plans and records each batch of 16,384 on one thread, while nothing downloads: half of its wall time in a development build, spread over some 40 functions. Each file is also opened three times and synced, which git does not do.

## The serial part of a clone

In a release build, the command's own thread had 2.7 of the 11.4 CPU s of a clone of 100,000 files, and nothing else runs while it plans or records. Its largest parts were planning (22%), queueing the writes (15%), commits (13%),
the record of pending writes (11%), and page faults throughout (14%). Now the lookups, the encoding and the index entries of a batch run on all cores, vectors are reserved, a new file skips the record of replacements, and large vectors are dropped on another thread.

In development builds that thread took 1.6 and 1.8 CPU s instead of 2.9 and 2.7, two runs each on separate clusters. The changes were not timed separately. **The total CPU time did not fall**: 11.9 and 13.7 s against 12.8 and 11.4, of which over half is the kernel's.
With this crate at `opt-level = 3` and a load of 43, a clone took 2.8 s, 1.3 of them on that thread. git and Lore were not run beside it.

Planning the next batch during the downloads would hide the rest. It was not built: the state has one record of pending writes, and a batch is planned against the state after the previous one.
