# Twenty million files, and one very long history

## The fill found two costs that grew with the store

`many-files` saved 40 M versions of 20 M files through the HTTP API, on two sites of one node. One node then holds the whole
catalog and every content, which is the worst case for memory, and no quorum call hides a slower lookup.

**The content index's cache.** The fill slowed from about 15,000 to 8,700 versions/s by 9 M versions. The profile had 21% in
index lookups, much of it reading filters, which no longer fitted in the half of 32 MiB that may be pinned. The cache is now 256 MiB,
like the catalog's. The remaining 28 M versions took 1,867 s, 15,000 a second. That run also had another allocator,
fewer threads and no scrubbing (17% of the profile), so the cache's own gain is not known.

**The audit.** Its comparison of contents scanned the whole index of every node after each restart. The index now keeps a
digest for each slot, updated by each insert and drop, and only slots that differ are listed. Digests in memory alone would have
left the restarted node scanning its own index. The old audit was not timed on this store; one scan of it takes about 22 s.

That figure comes from a mistake. An older index gets its digests in one scan, and they stayed in the memtable, so each
start after a kill repeated it: ready after 23 s. The scan now ends with a checkpoint.

## Results

Commit `2c21b9a`, tmpfs, 6 cores at a raised priority on a busy machine. The two depots alternate every 2 s, for three rounds.

| | 200,000 files | 20 M files | ratio in each round |
|---|---|---|---|
| save p50 / p99, ms | 1.58 / 8.8 | 1.71 / 7.9 | 1.02, 1.13, 1.00 |
| read | 0.40 / 3.8 | 0.44 / 3.6 | 1.15, 1.12, 0.97 |
| heads | 0.38 / 3.8 | 0.40 / 3.4 | 1.04, 1.07, 0.92 |
| listing of 1,000 | 10.0 / 17.9 | 10.2 / 15.4 | 1.01, 1.01, 0.84 |
| killed node ready after, s | 0.47, 0.52 | 2.3, 1.2 | |
| catch-up of 2,000 versions: s, CPU s, WAN MB | 1.6, 1.1, 0.41 | 4.2, 4.6, 0.42 | |
| catch-up of 20,000 versions | 3.8, 3.3, 4.1 | 6.1, 8.7, 4.1 | |

The worst ratio of two earlier runs was 1.34, for saves. The largest node had 591 MiB under this load, and 1,453 MiB
during the fill. The catalog's own lookups are 2 to 4.5 times slower at this size (`../decisions/catalog-layout.md`), but those 40 µs are a
tenth of a request. All data was in the page cache; a disk that must be read was not measured.

## The long history

A file with 100,000 versions had seemed 3.4 to 4.4 times slower than files with 20. The benchmark compared unlike things: the
reference spread its saves over 200 files and was wholly in the content cache, while the long file took every save and was
mostly uncached. Now both sides load one file at a time, alternating each second, without the cache. The product did not change
for this; the old form was not repeated on an idle machine.

| idle 8-core machine, tmpfs, `e112bd0` | save | read | heads |
|---|---|---|---|
| p99 ratio in three rounds | 1.23, 1.10, 1.13 | 1.21, 1.10, 1.17 | 1.06, 1.08, 0.89 |
| p50 ratio | 1.22 | 1.28 | 1.02 |
| p99 ratio with the content cache | 1.11, 0.94, 1.07 | 1.28, 1.22, 1.16 | 1.02, 1.09, 1.07 |
| p50 ratio with the content cache | 0.99 | 1.51 | 0.98 |

What remains is the chain: a mean depth of 11.7 after 3,000 versions, against 6 to 7. On a busy machine the ratio of the p50s
reached 2.0, and one round of a shorter run had a stall that gave 11 for saves.
