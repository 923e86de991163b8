# Rebuilding small contents

**Problem.** A node fetched contents of about 400 stored bytes at 40 Mbit/s. The goal is 400, which is 125,000 contents a second.

Half of the node's processor time was in the kernel, switching threads: each insert was a job of its own. And 12 batches with requests of 256 contents
allow 38,000 contents a second across 80 ms, whatever the processors do.

## Changes

- Up to 32 small contents are inserted in one job. It stops at a failure, since a later content may be a delta against that one.
- Up to 32 batches run at a time if the further ones are of tiny contents, and a request names 512. Larger contents keep 12, for which the behavior on slow links was tuned.
- Repair asked each local node in turn to export each content. It now asks all at once for their keys. The benchmark has one local peer, and does not show that gain.

They were measured only together. `experiments/failover/rebuild.py 400000`, release builds, alternately, on 32 cores with a load average of 80 to 100:

| 199,125 contents | Mbit/s | processor µs for each content: there; at the others |
|---|--:|--:|
| before | 28, 36, 38 | 181, 155, 153; 20 to 22 |
| after | 54, 58, 58 | 94, 83, 85; 17 to 18 |

Another run, of 74,532 contents, reached 82 Mbit/s with 50 µs. **The goal is missed.** On an idle machine it was not measured.

## One lock for a step

A quarter of the time was still thread switches: every insert took the store's writer lock, and up to 32 threads queued for it. Repair also filled the cache of heads with contents that nobody edits.
A step now rebuilds its 32 contents, appends them under one lock, and caches none. Anything unusual, such as a base in the same step, takes the single insert. The two changes were measured only together.

74,532 contents, development builds, alternately, at a load average of 100. The CPU time runs from the first missing content:

| | Mbit/s | processor µs for each content |
|---|--:|--:|
| before | 53, 55, 46 | 65, 71, 72 |
| after | 71, 62, 80 | 39, 44, 44 |

**The goal is still missed here, and an idle machine was again not measured.** The node got one core: its threads ran for 3.2 s and waited 19.9 s in the run queue. At 42 µs, 400 Mbit/s needs 5.3 cores, and at most 8 µs
under the lock, where each record still has its own write and index update. Recently saved contents now come from a [spare copy](spare-copies.md) instead.

## What stands in the way

A release build with parity took 60 µs for each of 99,521 contents, at 77 Mbit/s and a load average of 145. Its profile is flat: the searches of all B-trees together are about a tenth, thread switches 8%, and BLAKE3, zstd and the checksums 3%.
A content is looked up in the index by the follower, the audit, the batch, the offer of bases and the insert, and is copied between their sets. Reaching 400 Mbit/s needs a transfer of whole slots that bypasses that queue, which was not built.
