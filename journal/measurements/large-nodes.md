# Start-up, index repair and scrubbing at 50 TB

A node of 50 TB holds about 24 M contents, 1.7 M attachments and 45,000 segments. Three jobs followed those counts.

## Start-up

A start listed the one data directory several times and opened every segment: 7 to 9 s for 1 M attachments.

Creating attachments directly in subdirectories would put more directory syncs on a save, and recovery would have to search all
of them for orphans. Instead a save writes where it always did, and maintenance moves the file once a stored watermark covers it.
The same step migrates old data, and a crash leaves one of two valid names. Subdirectories by address range failed on paper: an
attachment takes about 120 bytes of addresses, so a range can hold millions.

`content_bench scale` filled a store until a time limit: 10.5 M contents, 700,000 attachments and 15,974 segments, which is about
40% of those counts. The catalog was empty, and the page cache warm, as after a kill.

| | three runs |
|---|---|
| from the start of a killed node until `/healthz` succeeds | 0.09-0.13 s |
| opening the content store | 41-61 ms |
| the same when every segment is opened | 118-123 ms |

With the full counts on 12 [content disks](../decisions/content-disks.md), 25.6 M contents, 1.7 M attachments and 48,336 segments, a killed node was
ready with all disks in service after 0.15-0.18 s, and 1.2-1.3 s of CPU time (three runs, 32 busy cores). The disks were directories in
tmpfs with hard links to one store's files, each with its own index, and the catalog was empty. So this has no seeks. Rebuilding all 12
indexes took 11.7 s.

A start still lists the names of the segments, and replays up to four memtables' worth of log. After damage in that part of the
log, it also lists every attachment and may walk the index, to find orphans.

## A bad index block

Any bad block discarded the index and replayed every segment. Rebuilding one run from its range of the log does not help, since
the largest run covers most of the log. A second copy doubles the index. XOR parity costs 3%, plus up to 20 KiB a run, is ignored by
readers that do not know it, and repairs a block in place with about 33 small reads for each page. A damaged manifest, a lost run, or
two bad pages in one column of a stripe still cause the replay.

## Scrubbing

Rebuilding every version read each snapshot once for every dependant. But a delta that once rebuilt from the disk stops doing so only
if a stored byte changes, a link vanishes or the decoder changes. A cycle checks the first two for everything, and rebuilds what is
new and 1/32 of the rest.

Seven real-size files with 14 versions, 148 MB stored:

| cycle | MB read | MB rebuilt |
|---|--:|--:|
| one that rebuilds everything, as every cycle did | 2,132 | 4,412 |
| one that rebuilds nothing | 148 | 0 |

Damage in a segment does not say which content was there. The scrubber then walks the index once for that segment, so the cursor
needs no list and survives a restart.

## On a capped disk

Two sites of one node ran on one machine of 8 cores, with no WAN delay and `content_cache_bytes=0`. One node had one content
disk, capped at 150 IOPS and 200 MiB/s with 128 KiB of read-ahead; everything else was in memory. It held four copies of three real-size
files with 14 versions, 179 MB. A script sent raw HTTP requests, compared every read, and evicted the disk's files from the page cache. The
build was that of "Keep a hung content disk off the async threads, and describe disks for operators". Ranges are of three runs, and
rooflines are those of [real-size-deltas.md](real-size-deltas.md): the disk's time alone.

| alone, cold, at depth 13 | roofline ms | read: requests (goal); ms | warm read ms | save ms | save ms without the preload | warm save ms |
|---|--:|---|---|---|---|---|
| `.tga` | 139 | 21-24 (23); 184-193 | 66-82 | 697-1,159 | 239-552 | 143-233 |
| `.blend` | 100 | 16-17 (18); 216-286 | 116-328 | 305-695 | 288-401 | 203-314 |
| `.dds` | 100 | 15-18 (18); 37-135 | 10-12 | 162-177 | 159-189 | 56-75 |

The guess that a hint would stop the kernel from splitting a first read was wrong. Requests for 32 MiB in reads of 4 MiB:

| no hint | `SEQUENTIAL` | a mapping with `MADV_HUGEPAGE` | `RANDOM` | `WILLNEED` |
|---|---|---|---|---|
| 8 | 7-8 | 8 | 16-32 | 29-34 |

That points at `preload_base` instead, which sends `WILLNEED` for every 128 KiB. With that call disabled through `LD_PRELOAD`, in one later
series that did not alternate, the `.tga` save took 23-26 requests instead of 37-42, and about a third of the time. The hint has since
been removed; reads of 4 MiB in its place have not been tried.

An idle node's scrub read 119 MB/s from the disk, with its rebuilds and a pause of 0.5 s after each short cycle. At that rate, 50 TB on 12 disks
take 10 hours, or 39 at a quarter of the time.

Under an open-loop load of one save and two reads a second on this one disk, with the cache evicted every second (three alternating runs of 20 s):

| ms | saves (60): p50; p90; max | reads (120): p50; p90; p99 |
|---|---|---|
| no scrub | 550; 2,521; 5,068 | 256; 975; 1,576 |
| scrub | 478; 1,975; 3,436 | 238; 989; 1,932 |

The runs differ more than the two rows do, so these samples cannot confirm a limit of 1.2 times for the p99. Under that load, which is about 30
times the studio's mean rate of saves for one of 144 disks, the scrub added 6-23 MB/s of disk reads. A cycle would take 2 to 9 days if it never let up.

## Second measurement: saves, the scrubber and a cold start

`experiments/cold-disk`: two sites of one node, default caches, a restart before each phase. One content disk was a loop device capped at 150
IOPS and 200 MiB/s by the block controller, which allows short bursts and does not cap the file system's journal. The files are of another seed, at
depth 6, and a save sends a ready delta. **The machine had a load average of 120 on 32 cores**, so the times are upper bounds; the request counts are exact.
49ab8a7 and this version alternated twice.

| alone, cold | roofline ms | read: requests (goal); ms | save ms, 49ab8a7 | save ms, now | now / roofline |
|---|--:|---|---|---|---|
| `.tga`, 26 MB | 124 | 27-32 (16); 177-256 | 860-985 | 205-334 | 1.7-2.7 |
| `.blend`, 6 MB | 53 | 12-14 (11); 111-156 | 115-223 | 150-229 | 2.8-4.3 |
| `.dds`, 8 MB | 53 | 15-17 (11); 42-176 | 110-192 | 69-188 | 1.3-3.5 |

Both goals are missed. A trace shows that the node already makes the fewest calls, one for each link and each 4 MiB: 12 for the `.tga`. This
device splits them at 1,280 KiB, and the cap counts each piece, although a rotating disk would not seek between them. The roofline also has no
write and no CPU time. The `.tga` most likely gained from the removal of the `WILLNEED` hint. Not tried: `O_DIRECT`, and padding the log of a content disk to
spare each save a journal commit.

| 9 saves and 21 cold reads in 21 s; ms, two runs | saves: mean | saves: max | reads: max | scrub MB/s |
|---|---|---|---|---|
| 49ab8a7 | 580, 674 | 1,748, 2,272 | 1,085, 1,627 | |
| with a scrub | 866, 681 | 2,530, 2,538 | 1,913, 2,403 | 35, 28 |
| now | 294, 291 | 571, 478 | 353, 479 | |
| with a scrub | 280, 321 | 598, 574 | 519, 575 | 43, 36 |

The scrubber now delays each read of up to 4 MiB while a request uses that disk, for at most 100 ms. That was not measured by itself. With it, the worst
save is 1.05 and 1.2 times that without a scrub, and the worst read 1.5 and 1.2 times; 30 requests give no p99. At 36 MB/s, 50 TB on 12 disks take 32 hours. Idle, the scrubber read 151 to 158 MB/s
in the first runs of both versions, and 18 to 24 in the second ones, which continued a cycle at another position.

**A start with a cold page cache** took 3.0 s, because the tail of the log, 78 MB here, was read in overlapping pieces of 256 KiB. In pieces of
4 MiB it takes 75 requests instead of 421, and 0.50 to 0.55 s (three alternating runs).

Later figures are in [cold-disks.md](cold-disks.md).
