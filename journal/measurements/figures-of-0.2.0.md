# Figures of 0.2.0

This was the performance page of commit 49ab8a7.

Each figure stands beside its goal, and one that does not reach it is marked **miss**. Commands are arguments of
`deltastore-bench` from `cargo build --release`; [benchmarks.md](../../docs/contributor/benchmarks.md) describes them and the latency limits.
`content_bench` and `token_comparison` are examples of the crate `deltastore-store`.

All machines are virtual, on AMD EPYC hosts with other tenants. *One machine* has 32 cores and runs three sites of three nodes and
the client, without TLS. *Separate machines* have four cores each, HTTPS, 80 ms and 200 Mbit/s between sites, and a LAN of 55 to
200 MB/s. *The release* is commit `748b64b`. [Its figures](figures-of-748b64b.md) for peak throughput, overload, disturbances and
large clusters have not been measured again.

## Real-size files

The 13 files have 11 to 105 MB and procedural content. Real programs wrote all but the Unity scene. Seven are uncompressed
(`.blend`, `.glb`, `.tga`, `.psd`, `.dds`, `.unity`, `.wav`) and six compressed (`.png`, `.exr`, `.tif`, `.fbx`, `.zip`, `.blend`).
Nothing was tuned on the seeds that are reported.

### Bytes

`assets DIR` at `04f6066`, on six versions of a fresh seed. Mean kB per edit; the goal is at most 1.15 times xdelta3 plus 5 kB, for
stored and for WAN bytes. xdelta3 has no depth bound.

| file | release: stored | stored | to each other site | xdelta3 |
|---|--:|--:|--:|--:|
| `.blend` | 839 | 116 | 119 | 116 |
| `.glb` | 1,085 | 67 | 69 | 219 |
| `.tga` | 1,302 | 228 | 232 | 322 |
| `.psd` | 981 | 722 | 728 | 747 |
| `.dds` | 88 | 88 | 90 | 82 |
| `.unity` | 30 | 5.6 | 8.2 | 5.0 |
| `.wav` | 281 | 224 | 227 | 274 |
| `.png` | 16,655 | 774 | 779 | 15,023 |
| `.exr` | 17,100 | 1,277 | 1,368 | 12,005 |
| `.tif` | 7,436 | 1,280 | 1,291 | 5,106 |
| `.fbx` | 12,296 | 870 | 877 | 12,133 |
| `.zip` | 1,004 | 439 | 444 | 991 |
| compressed `.blend` | 2,463 | 208 | 213 | 2,193 |
| **all 13** | 61,560 | 6,299 | 6,445 | 49,216 |
| `generate-assets`, formats that nothing was tuned on: `.r16` | 825 | 48 | 56 | 94 |
| `.ply` | 207 | 31 | 34 | 53 |
| `.obj` | 108 | 47 | 50 | 58 |
| `.stl` | 60 | 25 **miss** | 27 **miss** | 17 |
| `.obj.gz` | 2,185 | 253 | 257 | 1,993 |

### One machine

The same command and commit, alternately with the release. Means per edit, in three runs; the host was contended during the third.

| measure | files | release | now | goal |
|---|---|---|---|---|
| `save`, ms | uncompressed | 95, 99, 107 | 98, 94, 211 **miss** | half, or 1.3 times the floor |
| | compressed | 110, 113, 122 | 301, 276, 482 | |
| `sync`, ms | uncompressed | 60, 60, 71 | 66, 65, 119 **miss** | the same |
| | compressed | 68, 66, 75 | 100, 94, 197 | |
| bytes that all nodes read for a save / size | uncompressed | 3.0, 3.1, 3.1 | 2.6, 3.0, 2.4 **miss** | one pass at each site, about 1.3 |
| | compressed | 7.1, 7.2, 7.3 | 5.2, 6.5, 5.4 **miss** | about 3 |
| CPU time of all nodes for a save, s | uncompressed | 0.7, 0.8, 0.8 | 1.4, 1.2, 2.3 | |
| | compressed | 0.4, 0.5, 0.5 | 3.5, 3.0, 4.4 | |
| `clone`, s | all | 0.50, 0.48, 0.50 | 0.61, 0.61, 0.82 | |
| `save` with `--versions 4 --wan-rtt-ms 80 --wan-mbit-s 200`, ms | uncompressed | has no such option | 178, 181, 219 | |
| | compressed | | 382, 389, 496 | |
| | 1; 20 small edits | | 106, 106, 110; 129, 133, 135 | one round trip |

Without a WAN, nothing is faster than the release: CPU time is traded for a tenth of the bytes. The nodes' reads and CPU time
include scrubbing and recompression, which the release did not start in a run this short.

The floor of a save is 40 to 52 ms: 23 for a whole `save` of a small file, with its process start and serial syncs, 7 to 19 for a hashed
pass (the client's encoder on eight cores; `b3sum`), and 10 for a node's verification. That of a sync is 24 to 31 ms, to write, sync and remove a file.

The peers ran once, six benchmarks at a time, and write to no second site. Per edit of all 13 files, Git LFS took 690 ms to save and
740 to fetch, rsync 190 ms, and xdelta3 1,520 ms. When 50 workspaces sync one change (`--phases together --farm 50`, `1ac63e1`), the
nodes read only the stored deltas and compute none.

### Separate machines

`assets DIR` unless stated; one figure for each run. [Method and breakdown](real-size-transfers.md).

| measure | release | now | goal | commit |
|---|---|---|---|---|
| mean `save`, uncompressed files, ms | 338, 356, 366 | 299, 296, 282 **miss** | <= 180 | `04f6066` |
| mean `sync`, the same | 182, 179, 208 | 149, 137, 142 | | `04f6066` |
| the client's kB for such a `save`; `sync` | 2,244; 1,044 | 714; 231 | | `04f6066` |
| mean `save`, [compressed files](../decisions/token-clients.md), one node a site, ms | 669 | 693 **miss** | <= 385 | `0649075` |
| their `save`; `sync` by a client at 50 Mbit/s | 2,256; 1,624 | 812; 342 to 386 | | `0649075` |
| `save` of one small edit, ms | 121, 122, 121 | 151, 157, 166 | | `04f6066` |
| of 20 small edits: WAN round trips; ms | 2; 248, 243, 242 | 1; 202, 222, 248 | 1 | `04f6066` |
| `clone` of 309 MB: bytes / `zstd -3`, on the uncapped LAN | 1.62 | 1.32, 1.16, 1.09 **miss** | <= 1.05 | `04f6066` |
| the same with a capped link | 1.62 | 1.01 | <= 1.05 | `279f1b2` |
| its share of 1 Gbit/s; of 50 Mbit/s with 40 ms | 55% | 60%; 84% **miss** | >= 85% | `279f1b2` |
| `asset-load` at three sites of eight-core nodes: p99 / limit of saves under; over 100 MB | | 2.1; 1.3 **miss** | <= 1 | `04f6066` |
| the same for the farm's syncs | | 3.4; 3.2 **miss** | <= 1 | |

A client asks for raw bytes while replies arrive faster than 200 MB/s, which explains the uncapped clones. They took 1.9 to 2.1 s, and
the release's 2.8 to 3.6 s.

The load was meant to be 50 saves/s from 24 machines for 20 s, but reached 44. Two machines stopped beforehand, when a `save` of a first version
ended with an unknown outcome while all 24 uploaded at once. None of the 889 later saves failed. On 21 of the machines their median
was 264 ms and their p99 647 ms, with 13 ms of generator lag at p99.

## Storage

| command, hardware | measure | result | goal | commit |
|---|---|---|---|---|
| `token_comparison`, [13 files of 15 versions](../decisions/token-chains.md) | full copies / stored bytes: of edits; of everything | 78; 18.7 | >= 50; >= 15 | `0649075` |
| the same, 112 small game assets, 379 MB, used for tuning | MB as saved; recompressed | 36.5; 30.6. git's repack: 48.4 | <= 46; <= 40 | `0649075` |
| `experiments/release-histories`, [four packages](../decisions/recompression.md), without other saves | smaller than git's repack by | 21 to 71% | >= 10% | `3d6736f` |
| `content_bench assets`, [cold disk](real-size-deltas.md) of 150 IOPS and 200 MiB/s | read of `.tga`; `.blend`; `.dds` at depth 13: disk requests | 26 to 28 **miss**; 22 **miss**; 16 | <= 23; 18; 18 | `3d6736f` |
| | its time | 127 to 187 ms. Release: 0.3 to 5 s | | |
| [a node on such a disk](large-nodes.md), eight cores, raw HTTP | cold save of the same files / the disk's time | 1.6 to 8.3 **miss** | <= 1.5 | `06b466d` |
| | scrub when idle; estimate for 50 TB on 12 disks | 119 MB/s; 10 to 39 hours | <= 3 days | |
| `content_bench scale`, 25.6 M contents on 12 disks in tmpfs, empty catalog | a killed node is ready after | 0.15 to 0.18 s | <= 3 s | see the same journal |
| [12 content disks](../decisions/content-disks.md) on tmpfs, three unmounted in turn | WAN bytes / bytes of the lost disk | 1.00, 1.00, 0.94 | | `e2762d0` |

## A dead node

[Whole commands](dead-node.md) on the 13 files, with the fullest of a site's three nodes killed. Separate machines of eight cores,
one run, `bf6e745`.

| s; MB over the WAN | healthy | dead | goal |
|---|---|---|---|
| first clone | 3.5; 0.1 | 10.1 **miss**; 134 | twice the time |
| second and third clone | 2.5, 2.9; 0.1 | 4.3, 3.6 **miss**; 0.1 | 1.1 times; no content |
| then a change of all files | 2.9; 12.3 | 2.7; 12.3 | twice the time; 1.2 times the bytes |
| a change of files that nobody has read since | | 7.7; 47.8 **miss** | the same |

## Small files

One machine, three alternating runs; [saves](../decisions/depot-log.md#against-the-release) and [workspaces](workspace-speed.md).

| command | measure | release | now | goal | commit |
|---|---|---|---|---|---|
| `run studio --versions 80000`, data in memory | save p99 at 500 saves/s and 80 ms, ms | 90, 90, 89 | 91, 90, 90 | within 5% | `9d5bcf0` |
| | at 3,000 saves/s without delay | 13.3, 13.6, 13.7 | 14.5, 15.1, 14.7 **miss** | within 5% | |
| | 80,000 saves, s | 11.6, 12.0, 12.0 | 13.3, 13.0, 13.8 **miss** | within 5% | |
| | metadata for a version at a site, bytes | 622 | 881 **miss** | <= 800 | |
| `tree` | save 2,000 edits, s | 0.42, 0.43, 0.43 | 0.48, 0.47, 0.46 | near 0.4 | `05d14ff` |
| | clone 2,000 files | 0.21, 0.24, 0.23 | 0.31, 0.29, 0.29 | near 0.25 | |

## Change numbers, locks, tags and branches

Nine nodes on one machine, sites 80 ms apart, three runs. The [log's figures](../decisions/depot-log.md) have their data in memory.

| command, hardware | measure | result | goal | commit |
|---|---|---|---|---|
| `numbering`, 8 cores, 500 saves/s | p99 until every site has a save's number, ms | 341, 341, 337 | <= 500 | `d0f8636` |
| | worst while the leading site is paused | 1,155, 1,164, 1,069 | <= 3,000 | |
| in-process test cluster, development build | p99 of a lock of 1 path, ms | 183, 174, 175 | <= 190 | `e5f37f5` |
| | of 1,000 paths | 191, 192, 193 **miss** | <= 190 | |
| `experiments/lock-latency`, [one run](../decisions/workspace-locks.md#latency) | p99 of a whole `lock` of 1; 1,000 files at the leading site | 117; 182 | <= 190 | `05d14ff` |
| | at other sites | 205; 270 **miss** | <= 190 | |
| `numbers --changes 1000`, 32 cores, [200,000 files](../decisions/trees-and-tags.md) | `sync --change` over 10 files, s, one run | 0.13 to 0.14 | <= 0.2 | after `05d14ff` |
| | branch: content bytes; s | 0; 6.4, 6.5, 6.2 | 0; <= 10 | `9d5bcf0` |
| the same with 100,000 later changes | `diff`; `changes -n 1000`, s | 0.05 to 0.07 | <= 0.2 | `531fc84` |
| | content of a tag: of a number; with 10 differences, bytes | 0; 852 | <= 1 KB; 10 KB | |

## Not measured

- Real-size files under load for more than a minute.
- Real rotating disks, a node of 50 TB, and the start of a node with a cold page cache.
- The binary of `scripts/build-release`, which is optimized across crates.
