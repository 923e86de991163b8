# The catalog's records and keys

## Problem

A replica may spend 215 B on a version, and the record's own fields take about 160. The rest must give a version by id,
heads, history, heads as of an earlier sequence, and digests of time ranges, none at a cost that grows with the history.

## Choices

The alternatives were estimated on paper, not built.

- **Ids.** A 5-byte prefix is the key, and the record confirms the match. Whole ids would add 11 B a version. A taken prefix
  falls back to a whole-id key; a test uses a real collision.
- **History.** A pointer from each record to its predecessor is smaller than an index key, but a damaged record would break
  the chain, and reading as of a sequence would walk it. The log holds no pointers between changes.
- **Range digests.** Fixed time buckets cost about 25 B a version when saves are sparse, or scans of thousands of records when
  they are dense. A 16-ary trie that stores only ranges with more than 64 changes avoids both. Changes enter it 512 at a
  time, because one change alone would update up to 17 nodes.
- **Large changes.** One record for each entry, in one atomic batch, so that a version is verified without its siblings.

## Measurements

`cargo run --release -p deltastore-store --example catalog_benchmark -- DIRECTORY`: single-file saves, 44-byte paths, one
thread, with group commit and maintenance running. These are service times in a closed loop with a warm page cache.

1 M versions of 66,667 files, `--extremes`, quiet machine, three runs:

| | goal | measured |
|---|---|---|
| bytes a version | <= 215 | 200.9 (log 165.9, index 35.0) |
| `apply_change`, Zipf, p50 / mean µs | about 5 | 5.4 to 6.8 / 7.4 to 8.4 (missed) |
| `get_heads` and `get_version` of a hot file, p50 µs | about 2 | 1.4 to 2.5 |
| the same, Zipf / uniform | | 2.8 to 3.7 / 3.2 to 4.4 |
| `get_heads` with 20 / 100,000 versions, p50 µs | equal | 1.4 to 2.2 / 1.4 to 1.5 |
| `apply_change` with 20 / 100,000 versions, p50 µs (20 samples) | equal | 5.6 to 9.5 / 5.7 to 9.1 |
| change of 100,000 entries | | 0.22 to 0.26 s, during which other applies wait |

`--file-count 20000000 --version-count 40000000` against `--file-count 200000 --version-count 400000`, uniform keys, three
alternating runs on a machine with a load average of 21 to 31:

| p99 | 200,000 files | 20 M files | ratio of medians (goal <= 1.5) |
|---|---|---|---|
| `apply_change`, µs | 61, 54, 49 | 99, 95, 123 | 1.8 (missed) |
| `get_heads`, µs | 11, 13, 8 | 34, 53, 49 | 4.5 (missed) |
| `get_version`, µs | 10, 9, 8 | 22, 25, 39 | 2.9 (missed) |
| listing of 1,000 files, ms | 6.3, 7.2, 4.0 | 7.2, 10.5, 6.7 | 1.2 |

The large catalog took 204.8 B a version, at most 305 MiB of memory with a 256 MiB cache, and 0.07 to 0.48 s to reopen. Loading it took
1,186 s on the busy machine; on a quiet one it had not finished after about 1,075 s.

The three misses are 17 to 45 µs in absolute terms. The small index fits in the block cache, whereas the large one had 11 runs to
probe and reads its data block from the page cache. The ratios through the HTTP API were not measured here.
