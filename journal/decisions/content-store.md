# The content store's inserts, reads and fault tests

All times are from `content_bench` on a 32-core machine with a load average of 40 to 140. The parallel figures suffer most:
the hash of 256 MiB took 12 ms at a load of 20, and 50 ms in the runs below.

## Verification without a second rebuild

An insert must prove that its stored form rebuilds from this node's disk. A cached base alone proves nothing, because the
disk may have changed under it. So an insert reads every record of the base's chain and checks its checksum, and only then
lets cached bytes stand in for the fold. A received delta is verified by the same pass that hashes it.

30 KB files with 1% edits, three runs, p50 (and mean) in µs:

| | 1,000 files of 20 versions | 1 file of 100,000 versions |
|---|---|---|
| raw insert | 67-81 (81-99) | 84-111 (128-162) |
| insert at a replica | 41-48 (52-65) | 59-77 (100-127) |
| cached read | 0.13-0.15 | 0.13-0.16 |
| read of a random version | 38-50 | 105-149 |

A first version takes 360 µs. The long history is not as cheap as the short one: the lookups are the same, but its chains
are deeper and denser. On `studio`, the means are 146 µs for a raw edit and 89 µs at a replica.

Without a cache, a raw insert rebuilt its base twice, to encode and to verify. Keeping the first result took the p50 from
178-194 µs to 136-144 µs (three alternating runs). A replica gained nothing. What remains is mostly the decompression of
the snapshot, which verification needs.

Record headers, framing and the index take 136 to 141 bytes per content, against an aim of 130. The index and the base
reference use 12 bytes of the hash for that reason. The hash itself is stored twice, in the log and in the index.

## Large contents

An encoding over 4 MiB is written straight into its own file and synced outside all locks. Depth 16, 2% edits in 100
places, no content cache, one run each:

| | 256 MiB | 256 MiB, half-compressible | 2 GiB | 2 GiB, half-compressible |
|---|---|---|---|---|
| parallel hash, mean | 50 ms | 49 ms | 386 ms | 417 ms |
| insert of a received delta, mean | 56 ms | 76 ms | 357 ms | 685 ms |
| insert of raw bytes, mean | 177 ms | 348 ms | 1.6 s | 3.4 s |
| first byte, warm / cold page cache, ms | 0.4 / 6.0 | 0.3 / 5.8 | 0.6 / 5.5 | 0.6 / 5.2 |
| random 1 MiB, warm, p50 / p99 ms | 0.3 / 0.4 | 1.3 / 2.3 | 0.3 / 22.4 | 1.1 / 1.6 |
| random 1 MiB, cold, p50 / p99 ms | 1.4 / 17.2 | 2.2 / 10.3 | 3.8 / 18.1 | 3.8 / 9.1 |
| bytes requested per byte served, whole content | 1.10 | 0.66 | 1.03 | 0.54 |
| device bytes per byte served, cold, whole content | 1.32 | 0.66 | 1.32 | 0.67 |
| the same for 200 random ranges | 1.63 | 0.85 | 4.37 | 2.89 |
| peak resident MiB, one / four transfers | 161 / 202 | 201 / 332 | 194 / 308 | 356 / not finished |

A received delta is inserted at about the speed of the hash. Raw bytes are not: they are hashed, the base is indexed, both
are matched, and the result is rebuilt. A cold read requests little more than it serves; the rest is the kernel's read-ahead
in each of the 17 links, which the `Disk` interface cannot turn off.

Four transfers exceed the goal of 256 MiB with glibc's allocator. The measured process holds two stores and 32 threads.
With `MALLOC_MMAP_THRESHOLD_=131072`, a 2 GiB run of 6 versions peaked at 73 / 171 MiB, which suggests that retained arenas
are much of it, but that run's inserts took 14 s. The rest is each open chain's caches of up to 24 MiB. Smaller ones were
not tried: shuffled content depends on them.

## What the model test found

The test runs random inserts, drops, compaction and recompression with crashes, process kills, a full disk, failed fsyncs
and flipped bytes. After each restart the store must equal the state after some prefix of the unsynced writes.

| seed | fault | fix |
|---|---|---|
| 26, 48 | Compaction discarded a drop record when no older segment existed. The index's checkpoint still held the dropped contents, so a crash revived them without their bytes. | Keep the record until a checkpoint covers it, and sync the directory before each removal. |
| 3395 | An operation gave `NotFound`. Probable cause: compaction looked up the byte before the log's end, in a removed segment. | Look up the end itself. |
| 6736 | After a compaction, a crash lost the watermark frame, and recovery removed the attachments of the moved records as orphans. **This lost synced data.** | The addresses of a removed segment count as synced. |
| 15669 | The first form of that fix also took the rest of a torn seal for a removed segment. | It applies only if no tear precedes the gap. |
| 1707 | A flip in a garbage record of the last synced batch, then a power cut, cut the log back. | The test was wrong: without a durable later append this cannot be told from a torn tail. It now appends one record after each flip. |

The default 150 seeds found only the first. After the fixes, 20,000 seeds with flips and 20,000 without, of 250 steps each,
passed.
