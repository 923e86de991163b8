# The on-disk index: sorted runs or redb

## Problem

Both stores need an ordered on-disk index. The metadata budget is 800 B a version at a site, for three catalog
replicas and the content index, and a catalog record alone takes 166 B. That leaves about 50 B for a replica's
index. A flipped byte must never give a wrong answer. The simulation creates many stores on an injected disk,
which rules out libraries with their own threads or memory maps, so redb was the one library candidate.

## Comparison

`experiments/index-vs-redb` gives both the same entries (an id, a path and a time key for each of 3 M versions, in
random order, 50,000 versions a commit) and 64 MiB of cache. One run on a machine with a load average above 50,
so only the ratios mean much. redb 5.0.1 with default settings, not compacted.

| | sorted runs | redb |
|---|---|---|
| bytes a version | 53.6 | 212.7 |
| insert, µs a version, merges included | 7.0 | 47.3 |
| get p50 / p99, µs | 6.3 / 19.1 | 10.7 / 17.2 |
| create in memory and commit 10 versions, µs | 21 | 222 |
| 1,000 flipped bits in a 3,000-version index: error | 1,000 | 2 |
| no effect | 0 | 21 |
| wrong or missing value, without an error | 0 | 905 |
| panic | 0 | 72 |

redb has page checksums, but these reads did not check them. Its index alone is the size of the whole budget. Its p99
was a little better, and it needs no code of ours; the runs took about 1,600 lines. We chose the runs: the log is
already a write-ahead record, so the index needs no transactions and no sync on the save path.

## Speed work

`examples/catalog_benchmark.rs --extremes`, 1 M versions of 66,667 files, quiet 32-core machine, three alternating
runs of each. The first version had one `BTreeMap` of byte keys as its memtable, and read filters through the block
cache. In a profile, key comparisons and B-tree walks were the top entries, followed by the cache.

1. A hash table for lookups, with a B-tree only for keys that are scanned, and integer key prefixes in that B-tree.
2. A batch of over 4,096 operations builds its own memtable outside the readers' lock.
3. Filters are pinned in their runs, up to half of the cache.

| | before | after 1 to 3 |
|---|---|---|
| `apply_change` during the load, mean µs | 8.7, 8.9, 11.3 | 6.8, 7.8, 8.7 |
| `apply_change`, Zipf, p50 µs | 7.6, 8.0, 10.4 | 5.4, 5.6, 6.8 |
| `get_heads`, uniform, p50 µs | 4.1, 4.2, 5.8 | 3.2, 3.3, 3.7 |
| change of 100,000 entries, ms | 551, 635, 735 | 224, 244, 262 |
| reopen, s | 1.26, 1.31, 1.95 | 0.51, 0.53, 0.54 |

The gains by themselves could only be measured on a machine with a load average of 15 to 105. There, 1 and 2 halved
the large change (938 to 514 ms) and the reopen (1.88 to 0.82 s), and no step's effect on a single apply was larger
than the noise. I had expected the hash table alone to take a third off; much of what the profile charged to the
B-tree was cache misses, and a hash table misses too. Step 3 matters more in a large index: at 24 M versions, before
it, cache lookups were 19% of the profile.

Comparing the first 8 bytes of each run's fence keys as integers was a wrong guess: all paths of a depot share them. The
fences are now one contiguous buffer. That change was not measured by itself.

## What remains

In a profile on the busy machine, an apply divided into the write system call (23%), memtable inserts (23%), the
lookup that shows the change is new (17%), reading the parent's record (15%), and the rest. A user-space write buffer would remove
most of the first. It was not built: a full disk would then be found at the sync, after the change has become visible,
and at 5,000 saves a second a sync covers only a few changes.
