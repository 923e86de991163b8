# The baseline

The tag `baseline` is commit `f561093486645e5d471665e5575034b74e2297bf`, the first on which the main
job was checked end to end. Later speed work is measured against it:

```sh
git worktree add ../baseline baseline && (cd ../baseline && cargo build --release)
target/release/deltastore-bench --binary ../baseline/target/release/deltastore run studio
```

## What was checked

`test_contract.py` passed (50 tests), and so did `deltastore-bench end-to-end` on 3 sites of 3 nodes.
For each workload it starts a cluster, saves everything at site a, kills and erases that site at once
after the last acknowledgement, and reads every version at b and at c, checked by hash.

The data was on tmpfs, and the 32-core machine had a load average between 85 and 740 from other work.
**The times show only that the run finished**; compare speed by running both binaries alternately.

| | corpus | 1 MB, 0.5% edits | 2.2 GB half-compressible, 2% edits |
|---|---|---|---|
| versions | 1,488 | 5,000 | 20 |
| full copies, MB | 379.0 | 5,000 | 44,005 |
| content at b / at c, MB | 42.4 / 42.4 | 31.5 / 29.7 | 2,059 / 2,113 |
| largest chain depth | 14 | 16 | 12 |
| all saves, s | 12.2 | 221 | 785 |
| all reads at b / at c, s | 1.4 / 1.6 | 5.0 / 5.2 | 58 / 42 |
| largest peak memory of a node at b or c, MiB | 454 | 515 | 841 |

Each node had 228 MiB of content cache and 114 MiB of catalog cache.

## Seen on the way

- The node at site a that received the 2.2 GB saves reached 1.5 GB resident, far above its caches.
- While the machine was starved of CPU, another node of site a stored a 1.18 GB snapshot of one of
  those versions, although the owner was running. A timeout that fires wrongly is expensive for a
  large file, because the fallback holder has no base.
