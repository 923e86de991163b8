# Cold reads and saves on a rotating disk

**Problem.** A cold read took up to twice the requests of its goal, and a cold save 1.3 to 4.3 times the disk's time
([large-nodes.md](large-nodes.md)). A studio's day had never run on such disks.

## Changes

The figures of each change by itself were lost before they were recorded. These observations survive in the commit messages.

| observation | change |
|---|---|
| A download's concurrent chunks sent up to 81 short requests, in no order, for a chain of 26 MB. | Readers load a file in ascending blocks of 4 MiB, into huge pages. |
| Each synced append cost a commit of the file system's journal. | Content logs are padded. The disk below cannot show a gain: an append and an overwrite both take two writes and a flush there. |
| Beside long reads, each link of a deep chain waited for all of them. | A chain's links are requested at once. |
| An insert on a cold base of 300 MB blocked every thread of the pool. | The job's own thread waits for the disk. |
| The scrubber ran at full speed between two requests. | It is paced while the disk is in use. |

Spools are also written back in whole blocks.

## One disk

`experiments/cold-disk`, on a virtual machine of four cores whose disk was capped at 150 IOPS and 200 MiB/s, with 128 KiB of read-ahead. The data
directory and the second site were in its memory. The files are of a new seed, at depth 6. 49ab8a7 ran at the same time on a second machine,
so the two did not alternate, and their processors may differ. Ranges are of six requests, or up to nine.

The roofline is the larger of the requests at 150 a second and the bytes at 200 MiB/s. **The cap allows bursts**: plain reads of the large
chain took 107 to 110 ms, but those of a small one 3 to 5. So the small files' times are nearly all processor time, and a real disk adds up to 50 ms.

| alone, cold | file, stored MB | roofline ms | 49ab8a7: disk reads; ms | now: disk reads (goal); ms | now / roofline |
|---|---|--:|---|---|---|
| HTTP read | `.tga`, 25 | 119 | 12-22; 145-179 | 13-14 (15); 135-155 | 1.1-1.3 |
| | `.blend`, 6 | 53 | 8-13; 88-191 | 8 (11); 92-116 | 1.7-2.2 |
| | `.dds`, 8 | 53 | 12-17; 33-140 | 10-11 (11); 37-57 | 0.7-1.1 |
| `deltastore get`, with the client's rebuild | `.tga` | 119 | 13-27; 238-336 | 14-15 (15); 189-223 | 1.6-1.9 |
| | `.blend` | 53 | 8-15; 170-247 | 8-9 (11); 114-153 | 2.2-2.9 |
| | `.dds` | 53 | 12-17; 102-207 | 8-11 (11); 62-77 | 1.2-1.5 |
| save of a ready delta | `.tga` | 119 | 25-45; 803-902 | 15-17; 158-236 | 1.3-2.0 |
| | `.blend` | 53 | 10-17; 167-290 | 8-9; 173-214 | 3.3-4.0 |
| | `.dds` | 53 | 10-23; 58-760 | 9-11; 73-109 | 1.4-2.1 |

The goal for disk reads is met. Those for time, 1.3 and 1.5 times the roofline, are met only by the HTTP reads of two files. The `.blend` is 72 MB when
rebuilt, and both sites rebuild and hash it on the same four cores.

That worst gap is processor time. With all files in memory, on four cores of a busy machine, this save took 294 to 406 ms of CPU time at the first site and
142 to 266 at the second just after a restart, against 70 to 98 and 26 to 32 with a cached head (three alternating runs of five saves). The first two fill four cores for
110 to 170 ms. A profile has no dominant function: context switches 15%, zstd 14%, BLAKE3 6%, the frame filters 6%, folding 5%. No fix was tried.

| 9 saves and 21 `get`s in 21 s, all cold; ms, one figure for each run | saves: mean | saves: max | `get`: mean | `get`: max |
|---|---|---|---|---|
| 49ab8a7 | 957, 577 | 2,782, 1,598 | 657, 415 | 2,370, 1,327 |
| with a scrub | 485, 614 | 1,169, 1,736 | 415, 437 | 1,233, 1,256 |
| now | 193, 205 | 368, 364 | 145, 150 | 338, 321 |
| with a scrub | 158 | 266 | 125 | 265 |

The mean roofline is 75 ms, so a save beside a farm and a scrub takes 2.1 times that, and 2.6 to 2.7 in the runs without the scrub: a miss. The scrub's effect is below the
difference between runs, but one run of 30 requests gives no p99. Four runs were planned, and the machines' time ended in the second.

**Ready after a kill**, with the disk's files evicted and 1.3 GB stored: 0.51 to 0.82 s in six starts, against 3.6 to 3.8. Directories and inodes stayed
cached, as after a kill. The counts of 50 TB have run [only in memory](large-nodes.md#start-up).

## A studio's day

`deltastore-bench studio-day --files 50 --artists 3 --clients 100` at each of three sites, 80 ms apart. A site had three nodes of three cores, each with
one content disk, its data directory in memory, a content cache of 512 MiB and a continuous scrub. The disk's files were evicted from the page cache every 5 s.
The same seeds ran once with the cap and once without. The figures are of the last 83 s of 100, because the cap came after the preload.

The load was lighter than the goal's: 4.35 saves/s with a mean of 14 MB, without the files of 0.5 and 2 GB. No command failed, and no answer was wrong.

The disk's time alone is no useful roofline beside a WAN round trip. So each operation of the uncapped run gets the capped disk's least time added: its encoded
bytes at 200 MiB/s or, if that is longer, three requests for a save and one for each file read. That includes no cold base, and it does include the product's other costs.

| ms | count | uncapped p50; p99 | capped p50; p99 | p99 with that least time | ratio |
|---|--:|---|---|--:|--:|
| workspace saves of edits | 37 | 127; 550 | 135; 713 | 570 | 1.25 |
| workspace syncs of edits | 37 | 38; 507 | 37; 420 | 513 | 0.8 |
| bisection steps | 53 | 60; 523 | 63; 679 | 565 | 1.2 |
| replayed saves of edits | 135 | 131; 786 | 139; 764 | 806 | 0.9 |
| replayed saves of new files | 28 | 139; 1,387 | 135; 1,512 | 1,658 | 0.9 |
| the farm's fetches of edits | 1,032 | 5; 31 | 5; 53 | 38 | 1.4 |
| the farm's fetches of new files | 132 | 7; 603 | 7; 853 | 874 | 1.0 |

With these counts, most p99s are the worst or second worst sample. The slowest operation, a change of 48 files, took 2,178 ms against 1,145.
Each disk made 16 to 21 reads and 6 to 10 writes a second.

**The scrub cycle.** In that run each disk read 26 to 34 MB/s, the requests' reads included. A cycle reads the stored bytes, and about 45% more to rebuild
1/32 of the contents (from the 2,132 and 148 MB in [large-nodes.md](large-nodes.md#scrubbing)). So 50 TB on 12 busy disks take at least 2.1 to 2.7 days, and
4.1 at the slowest pace of 17 MB/s. `scrub_interval_s` adds a day between cycles.
