# Full-size saves under load

**Problem.** `fullsize` was up to 6 times over its limits at 5 saves/s, and collapsed at 50: on separate machines, 9 saves/s
completed, the p99 was 59 s, and 19% failed.

**Wrong guess:** that deltas against stale parents had filled the WAN. The same command collapsed on one machine with no bandwidth
limit: 4.3 saves/s, 5 logical MB/s per core, and a node of 5.1 GB. Its profile was 24% alignment, 13% decompression, and 17% folding,
parsing and estimating instructions. A second collapse, which did involve the WAN, appeared only after the first was fixed.

## The cost of one save

I replayed the history of one file through two stores, as the client library, the origin and a remote site do, and took the process's
CPU time around each step. The figures are ms per MB of content, as signature / origin's insert / remote insert; *rebuild* is an uncached
read of each version. The machine was busy, so only large differences count. Each row includes those above it.

| change | 6 MB text | 6 MB level | rebuild of those | 20 MB text | 70 MB level |
|---|---|---|---|---|---|
| before | 4.4 / 15.8 / 8.0 | 5.2 / 19.4 / 10.2 | 4.5; 5.3 | 1.3 / 6.4 / 5.6 | 1.5 / 2.5 / 2.1 |
| 1. contents up to 16 MiB are kept whole | 0.4 / 3.3 / 1.9 | 0.6 / 3.5 / 2.1 | 4.4; 5.6 | 1.3 / 6.4 / 5.6 | |
| 2. new content is matched less eagerly | 0.4 / 2.4 / 1.2 | 0.5 / 2.3 / 1.4 | 2.2; 2.9 | 1.5 / 3.0 / 2.2 | |
| 3. one rebuild for each insert, and a kept signature | | | | 0.03 / 2.8 / 1.9 | 0.01 / 2.4 / 2.0 |

1. A 3 MB file cost a quarter as much for each MB as a 6 MB one, which gave the cause away. Above 4 MiB, the signature, the client's
   delta, its refinement, the choice of a base and the verification each rebuilt the base. The replay has a warm cache; a cold
   save rebuilds once at each site, because the signature's rebuild is cached.
2. New text matches 64-byte pieces all over the base, and a long gap was always aligned. Both saved almost nothing over zstd, and left
   thousands of instructions for every later read. A distant match now needs 256 bytes, which a second hash checks without decoding
   the base, and a long gap is aligned only if a sample saves 20%.

   | variant | corpus, MB | rebuild of 6 MB text; level |
   |---|---|---|
   | before | 42.24 | 4.4; 5.3 |
   | no short distant matches | 42.25 | 2.9; 5.5 |
   | no alignment above 1 MiB | 42.72 | 3.4; 2.9 |
   | both, with a trial that needs 5%; 12%; 20%; 30% | 42.24; 42.24; 42.26; 42.36 | 2.7, 2.6, 2.2, 2.0; about 3.0 |
   | 20%, also for gaps of 128 KiB in smaller files (built) | 42.11 | |
   | the same with 28% | 42.51 | |

   The generated histories grew by 1 to 4%. The threshold was chosen on the corpus and on those histories.
3. A third of the inserts store a composed delta, and rebuilt both the input and that form. The roofline is now near: one
   decompression and one hash are 1.3 to 2.0 ms per MB, and decompression is 40% of a node's profile.
4. A rewritten file was compressed as a delta without copies, again as a snapshot, and a third time by the remote site, which tried the
   parent. The origin's CPU time for a 6 MB rewrite fell from 65-84 to 43-47 ms, and for a 0.8 MB level from 54 to 12 ms. The remote's
   share was not timed. Rewritten text of under 1 MiB still gets a delta, at 30 ms, because short matches cover most of it.

The pool also took windows in batches of up to 512, and rayon's threads finish a batch before they look at another caller's. Each caller
now keeps three tasks for each thread in one queue. That came with change 1, and was not measured by itself.

Tried and dropped: pinning the pool's threads to cores changed the p50 by under 8%, in both directions. Not built: pushing a client's
delta before the local insert. It would hide one of the two rebuilds, but makes the other sites decode untrusted input.

## Overload

Up to 512 blocking jobs shared the cores, so all timed out together, and each retry added one, since a cancelled request does not stop
its job. Jobs above 2 MiB now wait in [queues](../../docs/contributor/scheduling.md). The limits are counts, not times, so they need no
clock, and one user's 16 uploads never reach them. With changes 1 and 2, the collapsing command completed 48 saves/s on 12 cores, without
an error, and the largest node had 518 MiB. At 300 saves/s the generator itself lagged by 22 s, so that run says little, but
the nodes stayed under 710 MiB, and the next step at 20 saves/s was normal.

## A full link

Three sites then saved 7 GB each at once. The saves were acknowledged in 35 to 118 s, but replication took minutes longer. The nodes had
sent 25 GB between sites, for 2.9 GB of content at each, and two sites stored a third more than the first.

- A delta waited for its parent only if the parent's arrival had begun, and the parent did not begin while it waited for its own. So
  at a site that lagged by two versions, the third found no base and fetched a snapshot. An arrival now begins before it waits, and waits
  only for earlier ones. Repair likewise leaves a file alone while a save delivers its parent.
- A queue on the link delays probes. A suspected holder was awaited 2 s for 216 MB and 60 ms for 6 MB, and then the fallback holder
  fetched a snapshot over the same link. Each node had handed off about 100 contents. The wait at another site is now 25 times as long.

`congestion.rs` has a test for each. Without its fix, each sends one more full copy.
With both, the same three histories took 32 to 37 s, and every site was complete within 30 s more. The nodes sent 2.5 GB for 1.15 GB at each
site, and handed off 25 contents in all. The two fixes were measured only together.

## What remains

On separate machines, 50 saves/s are 1.1 to 1.7 times over the limit at p99, and the median is inside it. A 6 MB save has a limit of about 150 ms. A
save of a few bytes takes 96 to 98 ms there, the signature and the upload add three LAN round trips of 3.4 ms, and the two inserts need about 25 ms
of CPU time, or twice that with a new base. That leaves under 20 ms for a queue on the link, where one rewritten 30 MB file takes about a second. I did not trace the slowest
saves one by one.

The remote site stores no snapshot when a fallback holder without the parent takes a save: that holder
offers no transfer, so the receiver negotiates with its parent as before. `congestion.rs` tests that too.

## Did the small files pay for it?

The run with 1 M versions had a save p99 of 58 to 190 ms at 4,000 : 40,000, where `b85e3a1` had measured 35 to 50 ms on another day, and `baseline` was
slower than on that day too. So I compared `1300560` with `1d53aac` directly, with 200,000 versions, at 5,000 : 50,000:

| machine | save p99 before, ms | after |
|---|---|---|
| mine, a 100 MB cache, two rounds | 79, 61 | 166, 95 with `--routing owner`; 163, 78 with read routes |
| a fresh one, the steps without host contention | 62, 76 | 52, 55 |
| the same, contended | 477, 424 | 350, 262 |

The machines disagree, and the CPU time for each operation is equal within the noise. A 100 MB cache now has one shard instead of two, which could
explain the first row; I did not test that. So a small regression is neither shown nor excluded.
