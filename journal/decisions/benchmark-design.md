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

## The generator's cost

At 20,000 reads/s the generator used 2.7 cores, 132 µs an operation; that would be about 7 cores at
the target of 55,000 operations/s, hence its 12 threads. A profile had 42% in the kernel (15% in
wake-ups and context switches), 17% in glibc, mostly its allocator, and 10% in BLAKE3. Three changes
were tried, alternately, on a machine with a load average near 50, and none was kept:

| change | cores at 10,000 reads/s, 4 runs |
|---|---|
| none | 1.28 to 1.50 |
| mimalloc | 1.54 to 1.77 |
| mimalloc, and one single-threaded runtime with its own connections for each thread | 1.65 to 1.81 |

The third, starting arrivals in batches of 250 µs, could not be judged: at 20,000 reads/s both
versions were starved of CPU by other work.

## The checker

Each save carries its idempotency key as its message. So a version that appears after a timeout can
be attributed to its request, and a refused save that appears is recognized.

A successful read does not show that a site holds the content, because a miss is fetched from
another site. The final read-back therefore also asks each site to rebuild each version from its own
disks.

A flipped byte that nothing has read is a disk fault that has not ended. The harness verifies all
versions after each flip, or the next disk fault could leave the fault model.

## Fault runs

On the `baseline` commit and one shortly after it, 21 runs each injected every kind of fault once
at 60 saves/s, on 3 x 3, 2 x 3, 3 x 4, 4 x 2 and 3 x 1 nodes. Fifteen finished, with 150 faults,
72,968 acknowledged saves, 408,200 checked reads and no violation. Two found that `node remove --dead`
never finished in a site of two nodes, where the dead node is the only replica of half the
partitions. The other four were a mistake in the harness (below).

## Wrong guesses

- The membership scenario waited for `handoff_count` to reach 0 and never finished. The field counts
  completed handoffs; the pending ones are part of `pending_replication`.
- Four failures of the fault harness were its own: it tried to remove the only node of a
  site, which the cluster rightly refused.
- The first reads from `svnserve` went over TCP and had a median of 42 ms, the signature of a delayed
  acknowledgement, which would have made svn look far slower than it is. The reader now uses pipes.
