# Base selection and recompression

A chain may hold 16 deltas, and nothing is rewritten when it is full, so the base of each new content decides the stored
bytes. All figures are from `content_bench storage`. Sizes are exact. Times are from a 32-core machine with a load average
of 40 to 190, and are rough.

## The three policies

Stored MB, as saved at zstd level 3. "No depth bound" is the sum of the deltas against the parents.

| workload | full copies | snapshot every 17 | skip-delta | size-aware | no depth bound |
|---|---|---|---|---|---|
| corpus, 1,488 versions | 379.0 | 45.41 | 60.48 | **42.24** | 42.11 |
| `studio`, 292,000 versions | 8,933.7 | 447.76 | 492.50 | **367.14** | 346.65 |
| 256 KiB, 5,000 edits of 0.5% | 1,311.0 | 34.92 | 11.14 | **8.04** | 3.08 |

Size-aware selection wins all three: 1/24.3 of full copies and 1.06x the unbounded chains on `studio`, and 4.3x less than
periodic snapshots on the long history. The other two are in `experiments/base-policies`.

It has two costs. Inserts into the long history took 30 s against 5 s without a content cache, and reads 2.7 ms against
0.6 ms at the median, because its chains hold more instructions. And it pays early for a future that may not come: 17
versions of 256 MiB with disjoint 2% edits take 416 MB, against 355 MB in one chain.

The first corpus result was 53.86 MB, with the unbounded chains at 54.05 MB. So the policy was not the gap. The matcher's
alignment of dense edits (`delta-matching.md`) closed it.

## Parameters that were tried and left alone

These ran on a slightly earlier codec, whose default result was 42.07 MB on the corpus.

| change | corpus MB | long history MB |
|---|---|---|
| exponent 0.5 | 42.02 | |
| exponent 1 | 42.11 | 10.25 |
| exponent 1.5 (kept) | 42.07 | 8.14 |
| exponent 2 | 42.17 | 7.81 |
| exponent 3 | | 8.25 |
| chain bytes up to 4x the size instead of 2x | 42.00 | |

The optimum is flat between 1.5 and 2, and most files have short histories.

A second bound, on the chain's bytes against those of its snapshot, was meant to cut the slowest corpus reads. Without it:
42.24 MB, and a p99 of 11.5 ms (best of five reads of each version). With 1.5x + 256 KiB: 44.61 MB and 7.8 ms. With 2x +
64 KiB: 44.55 MB and 11.4 ms. With 2x + 256 KiB: 43.75 MB and 15.9 ms. The load average was 186, the times show no trend,
and the stored bytes of the p99 read did not fall in the settings where they were counted. It was not kept.

## An earlier base: encode again or compose

| | encode again | compose |
|---|---|---|
| corpus, MB | 42.24 | 42.75 |
| long history, MB / insert time | 8.04 / 30 s | 8.15 / 40 s |
| 256 MiB, 17 versions, MB / mean insert at a replica | 419.0 / 97 ms | 415.8 / 61 ms |

Encoding wins for small contents and composition for large ones. The threshold of 16 MiB lies between the two measurements
and was not tuned.

## Estimating only the bases that can win

With 15,000 versions under one key, 45% of the process's time was the estimate of composed sizes. The links near the
snapshot have the most instructions and rarely win. Composed links are about as long as the longest of them at least, and
as their sum at most, so stored lengths alone exclude most candidates. By itself, on 30 KB files:

| | estimate all | estimate contenders |
|---|---|---|
| raw insert, 15,000 versions, p50 | 299 µs | 139 µs |
| insert at a replica, p50 | 250 µs | 80 µs |
| stored bytes of that history | 5,144,416 | 5,144,416 |
| corpus MB | 42.23 | 42.24 |

## Compression on the save path, or later

| corpus | MB | insert time, all threads |
|---|---|---|
| level 1 | 43.83 | 8.4 s |
| level 3 (kept) | 42.24 | 10.2 s |
| level 6 | 41.29 | 9.7 s |
| level 9 | 40.84 | 14.8 s |
| level 19 | 37.59 | 84.7 s |
| level 3, then `recompress` | **36.61** | 10.6 s, and 48.6 s later |

In an earlier and quieter run, level 6 took 15.6 s against 10.4 s for level 3. It gains 2%, which recompression gains
anyway, and saves wait for it. So inserts use level 3.

## Bases off the chain

Encoding each content against the newest contents of its key, besides the policy's choice, gave 40.18 MB with two of them,
39.98 MB with four and 39.90 MB with eight, against 42.07 MB. Two candidates suffice because the corpus has merged branches:
a version often undoes the one before, which a composed estimate cannot see. Each candidate costs one more encoding at
every site, so this is not on the save path (`experiments/recent-bases`).

Recompression takes part of that gain without deepening a chain, by trying earlier links of the content's own chain:

| earlier links tried | 0 | 1 (kept) | 2 | 4 |
|---|---|---|---|---|
| corpus MB, from 42.07 | 37.55 | 36.50 | 36.50 | 36.50 |

## The parent first, and the bound on a chain's bytes

The sections above describe the policy of commit 748b64b. Real files of 11 to 105 MB showed two faults in it.

It left the parent from about depth 12, to keep room for later versions. The studio averages 15 versions a file, so most of
those never come, and one delta of ten edits spoiled the mean of a whole history. It also meant that the delta which had just
crossed the WAN was not the stored one, so a sync had to compute it again. Now the parent is the base while it is allowed.
I expected long histories to pay for that. They gained, because every level is used before a chain is cut.

| stored MB, as saved | before | the parent first, and the new bound |
|---|---|---|
| corpus | 42.24 | 42.47 |
| `studio`, 292,000 versions | 367.14 | 372.07 |
| 256 KiB, 5,000 edits of 0.5% | 8.04 | 7.52 |

The two changes were measured only together here; the bound is rarely reached in these workloads.

The bound of twice the size was full after a few edits of an incompressible file, whose snapshot alone takes half of it. The
cost function did not know the bound, so it kept choosing composed deltas that were nearly snapshots and left no room either.
The remaining capacity now counts bytes as well as ranks. With a factor of n, the forced snapshots add at most 1 / (n - 1) to
the stored bytes, so staying within 15% of unbounded chains takes n = 8. Stored kB per edit, without token deltas:

| file | before (12 versions) | after (15 versions) | xdelta3 (15 versions) |
|---|---|---|---|
| `.exr`, 59 MB | 25,936 | 12,380 | 12,226 |
| `.tif`, 27 MB | 10,969 | 5,794 | 5,565 |
| `.png`, 24 MB | 22,074 | 20,074 | 18,450 |

The price is that a read of such a chain can touch up to 8 times the size.
