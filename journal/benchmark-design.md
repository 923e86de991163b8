# The benchmark and the fault harness

## Problem

Later speed work is measured against the `baseline` commit, and on separate machines. So the load
generator cannot link the server's crates, must stay cheap beside nine nodes on one machine, and must
not hide stalls.

## The `studio` parameters

They were committed before the store existed, so no figure could influence them. Two were checked
against real data. `zstd -3` on one version of each corpus file gives ratios of 2.7 for `.wad`, 5.7
for `.tscn`, 7.9 for `.unity` and 1.8 for `.umap`; the generated levels give 2.8, the scenes 7.1 and
the textures 1.4. The corpus has no block-compressed texture, so that last ratio is a guess.

Sizes come from a golden-ratio sequence over the popularity ranks, not from the seed. With Zipf
traffic the busiest file has about 2% of all versions, so one random 2 MB file at the top would more
than double the mean version size and make seeds incomparable.

Spans are at uniform offsets. The design's simulation changed blocks around a moving focus, where
composed deltas overlap and stay small; uniform offsets are the harder case for base selection.

## Choices in the driver

| question | choice | why not the alternative |
|---|---|---|
| a save arrives for a file with a save in flight | draw another file | Waiting closes the loop. Forking gives the busiest file (about 80 saves/s at 5,000/s) several permanent heads at an 80 ms round trip, which no artist does |
| timer | one dispatcher thread with `thread::sleep` | tokio's timers have a resolution of 1 ms, which would be added to every latency |
| generating a save's content | left out of the latency | a full rewrite of a `fullsize` file would be timed as if it were the server |
| the limit of a size class | p99 of each operation's latency / its own limit | one limit for a class that spans 10x in size is either lax or unfair |
| histogram | a sparse map, rounded up to 8 significant bits | it merges and serializes as plain JSON in 30 lines |

## The checker

Each save carries its idempotency key as its message. So a version that appears after a timeout can
be attributed to its request, and a refused save that appears is recognized.

A successful read does not show that a site holds the content, because a miss is fetched from
another site. The final read-back therefore also asks each site to rebuild each version from its own
disks.

A flipped byte that nothing has read is a disk fault that has not ended. The harness verifies all
versions after each flip, or the next disk fault could leave the fault model.

## Wrong guesses

- The membership scenario waited for `handoff_count` to reach 0 and never finished. The field counts
  completed handoffs; the pending ones are part of `pending_replication`.
- The first two failures of the fault harness were its own: it tried to remove the only node of a
  site, which the cluster rightly refused.
