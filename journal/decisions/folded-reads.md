# Folded against sequential reads

Command: `cargo run --release -p deltastore-delta --example codec_benchmark -- SUITE`, on a 32-vCPU AMD EPYC.

## Problem

Applying 16 deltas in turn copies the content 16 times and needs whole versions in memory. Folding maps a range
through all links and writes each byte once, but the fragments multiply with each link, so it loses on dense edits.

A read folds one link at a time. If the fragments in a window of the next link average less than a threshold, it
rebuilds their span of that version and copies from it. The choice is made per window and per link, so one chain can
use both. In a link of several windows the span may hold at most 25% unused bytes, because otherwise the work could
grow exponentially with the depth.

## Result (`read`: depth 16, 1.5% changed per version, one core, open + read + BLAKE3, GB/s, quiet, median of three runs)

| size, edits per version | copy + hash | always fold | switch at 128 B | at 512 B | at 2,048 B | sequential |
|---|---|---|---|---|---|---|
| 32 KiB, 4 | 2.76 | 0.96 | 0.96 | 0.96 | 0.59 | 0.38 |
| 32 KiB, 100 | 2.61 | 0.13 | 0.22 | 0.14 | 0.14 | 0.22 |
| 2 MiB, 100 | 3.37 | 1.86 | 1.86 | 1.80 | 1.75 | 0.78 |
| 2 MiB, 1,000 | 3.43 | 0.64 | 0.65 | 0.79 | 0.72 | 0.65 |
| 2 MiB, 10,000 | 3.33 | 0.12 | 0.12 | 0.09 | 0.08 | 0.22 |
| 256 MiB, 100 | 3.08 | 2.45 | 2.43 | 2.37 | 2.37 | 0.07 |
| the same, half-compressible | 2.96 | 0.78 | 0.77 | 0.78 | 0.78 | 0.07 |

The default is 128 bytes. A large incompressible read runs at 79% of copy plus hash; a compressible one is bound by
Zstandard. Sequential application still wins by 1.8 times at 2 MiB with 10,000 edits.

I first chose 512 bytes, and it was slower than both pure strategies. The cause was the allocator: each switch holds
one more buffer, glibc returns them to the kernel after the read, and the next read faults them in again. With trimming
disabled, the 32 KiB, 100-edit case went from 0.06 to 0.20 GB/s (busy). With mimalloc, the last column's win shrinks
to 0.22 against 0.16.

## Real histories (`corpus`: versions at depth 1 to 16, each against its predecessor, ms, quiet, range of three runs)

The slowest are Doom levels near 1 MiB whose chains hold over 1 MB of instructions and differences. They are too
small to be split by window, so such a chain is decoded link by link in parallel, then folded in eight parts.

| | p50 | p90 | p99 |
|---|---|---|---|
| one core | 0.84-0.92 | 4.5-5.4 | 13.3-16.1 |
| parallel, links up to 1 MiB | 0.84-1.05 | 3.5-3.8 | 11.3-12.6 |
| parallel, links up to 2 MiB (chosen) | 0.82-1.03 | 3.2-3.8 | 5.6-6.4 |
| one core, mimalloc | 0.91-1.04 | 4.3-5.0 | 9.3-10.8 |
| parallel, mimalloc | 0.88-0.96 | 2.9-3.3 | 4.9-5.3 |

These runs used the 512-byte threshold. The first limit gained little at p99, because the slowest chains each had one
version just above 1 MiB. The codec alone misses the goal of 4 ms on these chains; shorter chains would trade stored
bytes for it.

## Large files (`scale`: depth 16, 2% changed per version, all cores, very busy machine, one run)

| | read + hash | encode against the chain | compose 16 links | open + any 1 MiB, p50 / max of 200 |
|---|---|---|---|---|
| random, 200 MB | 0.052 s | 0.16 s | 0.044 s | 0.18 / 4.4 ms |
| random, 2 GB | 0.30 s | 1.07 s | 0.35 s | 0.26 / 0.6 ms |
| half-compressible, 200 MB | 0.11 s | 0.39 s | 0.14 s | 1.5 / 15.9 ms |
| half-compressible, 2 GB | 0.68 s | 2.01 s | 0.73 s | 1.3 / 11.9 ms |

Ten times the size costs 5.2 to 7.8 times the time. The encodings were in memory. The load average was above 150
during this run, so the maxima include waiting for a core.
