# Figures of commit 748b64b

The current ones are in [performance.md](../../docs/performance.md). Some options below, such as `--routing holder`, no longer exist.

Each figure stands beside its goal, and one that does not reach it is marked **miss**.
[benchmarks.md](../../docs/contributor/benchmarks.md) describes the commands, the workloads and the latency limits.

## Setup

| | |
|---|---|
| machine | a virtual machine with 32 vCPUs (AMD EPYC), 125 GiB of memory and a virtual disk, under Linux |
| cluster | 3 sites of 3 nodes and the load generator on that machine, over loopback, without TLS or added delay |
| commands | arguments of `target/release/deltastore-bench`, after `cargo build --release` |
| *idle* | nothing else ran on the virtual machine; its host had other tenants |
| *load N* | other work shared the machine, at a load average near N, this run included. Times are rough |
| *tmpfs* | `--scratch /dev/shm`, where a sync costs nothing. All other runs synced to the disk |
| *N cores* | the cluster and the generator were confined with `taskset` |

Every read was checked, and none was wrong. A figure is from one run unless several are listed, in
the order run. Each section names the commit that it measured. No peer writes to a second site.

## Throughput and CPU

`run studio --versions 1000000 --routing holder --set content_cache_bytes=335544320 --rates 2500:25000,4000:40000,5000:50000
--duration-s 8 --cpu-duration-s 3`. The history is 30.7 GB as full copies, ten times the content caches of all nine nodes. Idle; the
tag `baseline` and commit `1d53aac` alternately, three runs each, both under the generator of `1d53aac`. The limit is about 50 ms.
The host was contended during the first run of each and the second of `baseline`.

| saves : reads per second | measure | `baseline` | `1d53aac` | goal |
|---|---|---|---|---|
| 2,500 : 25,000 | save p99, ms | 74, 36, 33 | 33, 113, 22; **miss** in one | <= 50 |
| | read p99, ms | 18, 11, 8.1 | 7.8, 45, 5.3 | <= 50 |
| | p99 / limit of saves over 1 MB, the worst class | 3.2, 2.5, 2.8 | 1.26, 4.1, 1.04 **miss** | <= 1 |
| 4,000 : 40,000 | save p99, ms | 3,899, 2,621, 2,327 | 190, 61, 58 **miss** | <= 50 |
| | read p99, ms | 967, 618, 594 | 48, 20, 18 | <= 50 |
| | p99 / limit, worst class | 93, 70, 58 | 4.2, 1.75, 1.80 **miss** | <= 1 |
| | failed or unsent operations | 75,218, 23,886, 19,528 | 8,233, 0, 0 | 0 |
| | logical MB/s per server core | 47, 52, 54 | 64, 62, 65 | |
| 5,000 : 50,000 | completed saves/s | 3,018, 3,524, 3,425 | 3,936, 4,360, 4,593 **miss** | 5,000 |
| | completed reads/s | 30,199, 35,245, 34,304 | 39,344, 43,464, 45,879 **miss** | 50,000 |
| | save p99, ms | 3,785, 2,785, 2,982 | 408, 266, 250 **miss** | <= 50 |
| | read p99, ms | 938, 672, 852 | 129, 95, 72 **miss** | <= 50 |
| | failed or unsent operations | 150,369, 108,251, 116,285 | 91,322, 55,975, 32,845 **miss** | 0 |
| | logical MB/s per server core | 46, 52, 51 | 65, 67, 72 | |
| | largest node, MiB | 1,284, 1,360, 1,343 | 864, 922, 819 | |
| 5,000 : 0 | CPU per save, all nodes, ms | 4.3, 4.2, 4.2 | 3.3, 3.4, 3.2 **miss** | <= 1 |
| 0 : 50,000 | CPU per read, all nodes, ms | 0.34, 0.33, 0.33 | 0.29, 0.31, 0.27 **miss** | <= 0.15 |

With 1 M versions, the p99 is inside the limit at 2,500 : 25,000 in two runs of three, and just outside it at 4,000 : 40,000. With `--versions 200000`, two runs of
`1d53aac` on an uncontended host had every size class inside its limit at 4,000 : 40,000 (save p99 27 and 31 ms). They completed 5,000 : 50,000 with a p99 of
52 and 55 ms for saves (**miss**) and 18 and 19 ms for reads, at 2.7 to 2.9 ms of CPU a save and 0.20 to 0.22 ms a read. Two more runs on a contended host were overloaded at both rates.

This machine has a memory latency of 170 to 340 ns beyond each core's 1 MB of cache. The inserts, catalog updates and request handling of one
save take 1.3 ms on it before any message or sync.

The Rust client library (`--routing client --versions 10000`, idle, `f4a22de`, 5 s a step) has a p99 of 37 ms for saves and 6.5 ms
for reads at 3,500 : 35,000. At 5,000 : 50,000 it has 52 (**miss**) and 19 ms, where plain HTTP had 36 and 9.2 ms.

### Overload

Three times the reference rate, idle. The goals are 0.8 of the reference completed, bounded memory, and fast refusals.

| command | commit | completed / reference | p99 of a refused read, ms | largest node, MiB |
|---|---|---|---|---|
| `overload --versions 10000 --routing holder --rates 6000:60000 --duration-s 4` | `13ba8e0` | 0.90, 0.99, 1.04 | 270, 232, 205 **miss** | 523, 497, 514 |
| HTTPS on nine cores: `NODE_CPUS=0-8 GENERATOR_CPUS=9-31 experiments/overload/run --threads 20 overload --versions 3000 --rates 2800:28000 --duration-s 6` | `13ba8e0` | 0.79, 0.92, 0.76 **miss** in two | 635, 528, 561 **miss** | 644, 639, 733 |
| HTTPS on three cores, beside a profiler: `experiments/overload/run run studio --versions 3000 --rates 3000:30000 --duration-s 7` | `c3d4c5f` | 0.39 **miss** | 1,114 **miss** | |

In the first row the generator is saturated too: it lags by 109 to 203 ms at p99, and its cap of 8,192 requests in flight held back
62% of the reads. In the second, the reference is just past the peak, with 5 to 11% refused. The third row's peak is from another run.

## Stored and replicated bytes

`corpus DIR`: 1,488 versions of 112 real game assets, 379.0 MB as full copies. The codec's constants
were tuned on this corpus. deltastore at `e6fd647`, three runs.

| | MB per site | goal |
|---|---|---|
| deltastore, as saved | 42.1 in each | <= 46 |
| deltastore, after background recompression | 36.3 in each | <= 40 |
| `zstd -3 --patch-from`, no depth bound | 43.7 | |
| xdelta3, no depth bound | 44.0 | |
| git, after an offline repack at depth 16 | 48.9 | |
| Mercurial | 75.8 | |
| Subversion | 79.1 | |
| Borg | 84.7 | |
| full copies, `zstd -3` | 150.1 | |

| source | measure | result | goal |
|---|---|---|---|
| the runs with 1 M versions above | content per site / full copies | 1/24.5 | <= 1/15 |
| | metadata per version per site | 730, 726, 718 B | <= 800 B |
| | mean WAN bytes per version per receiving site | 1,545 to 1,546 B | <= 1.1 x delta + 1 KB, about 2,300 B |
| `content_bench storage` | `studio`, 292,000 versions / chains with no depth bound | 1.06 | <= 1.25 |
| | 5,000 edits of 0.5%: a snapshot every 17 / deltastore | 4.3 | >= 2 |

`content_bench` is an example of the crate `deltastore-store`, and measures one store without a
cluster. It also gives the mean delta behind the WAN goal, 1,187 B.

A save whose stored form is a snapshot also sends only its delta. On two sites of one node (`2917547`), 199 edits of an
incompressible 1 MiB file each overwrote 40,960 bytes. The origin's `wan_bytes_sent` rose by at most 41,409 for each of the
five that were stored as snapshots, and by at most 41,807 for the others; the goal is 46,080.

## Large files and trees through the CLI

Whole processes, acknowledged at two sites, idle. `large-file` has 20 versions of 256 MiB with 2%
edits, and no content cache. `tree` has 2,000 files of 30 KB, and `status` has 200,000 files with 10
changed; both give the median of five.

| command, commit | measure | deltastore | peer | goal |
|---|---|---|---|---|
| `large-file --peers rsync`, `e6fd647` | median save, s | 0.178, 0.173, 0.199 | rsync 0.47, 0.47, 0.50: 2.5 to 2.7 times | >= 2 times |
| | first save, s | 0.58, 0.50, 0.60 | rsync 0.56, 0.55, 0.57 | |
| | slowest read, s | 0.201, 0.212, 0.226 | `cp` + `b3sum` 0.109, 0.114, 0.105: 1.8, 1.9, 2.2 times; **miss** in one | <= 2 times the peer's |
| | traffic up, down, MB | 5.08, 4.69 | rsync 5.70 | <= rsync |
| | stored MB per edit; client memory, MiB | 7.7; 57 | | |
| `large-file`, `7d67b27` | svn / slowest read | 6.8 **miss** | svn 0.97 s | >= 8 |
| | Subversion's median save; stored MB per edit; client memory, MiB | | 4.3 s; 87.2; 12 | |
| the same, `--content half-compressible` | rsync / median save | 2.2 | rsync 0.45 s | >= 2 |
| | slowest read / (`cp` + `b3sum`) | 1.3 | 0.104 s | <= 2 |
| | traffic up, down, MB | 2.83, 2.44 | rsync 5.60 | <= rsync |
| `tree`, `34318c2` | save an edit of each file, s | 0.47, 0.45, 0.46 (worst 0.50) | svn 4.2, 3.9, 4.1: 8.9 to 9.1 times | near 0.4; >= 3 times |
| | clone an old tag, s | 0.33, 0.27, 0.34 (worst 0.60) | svn 2.2, 1.7, 2.3: 6.3 to 6.7 times | near 0.25; >= 3 times |
| `status`, `7d67b27` | `status`, s | 0.109 | `git status` 0.247 | <= git + 0.2 |
| | `sync`, s | 0.089 | | <= git + 0.2 |
| `put` and `get`, busy machine | client memory for a 2 GB file, MiB | 45 to 143 | | <= 256 |

Downloads are synced to the disk before they are renamed. `7d67b27` does not sync them, so its reads
and its `sync` are faster than the current code's. On a disk that other work was using, the slowest read took 1.4 s.

## Reads over HTTP, without the content cache

| `corpus DIR`, idle, `e6fd647` | p50, ms | p99, ms | goal |
|---|---|---|---|
| deltastore | 1.13, 1.16, 1.63 | 7.7, 8.2, 8.6 **miss** | half of svn's p99 |
| a running `svnserve` | 1.05, 0.86, 1.09 | 8.9, 7.5, 9.3 | |
| a running `git cat-file`, in an earlier run | 0.37 | 7.0 | |

| `large-version --routing holder`: 2 GB, 17 versions | half-compressible; idle, `e6fd647` | incompressible; load 17 to 94, `7b1b6d1` | goal |
|---|---|---|---|
| raw `PUT` of the first version; of the last edit, s | 2.8, 2.4, 3.0; 3.0, 3.0, 2.8 | | <= 8 |
| first byte, median / worst, ms | 1.7 / 3.7, 1.7 / 5.4, 1.9 / 3.5 | 3.0 / 5.1 | <= 10 |
| 1 MiB range, median / worst, ms | 3.9 / 6.6, 3.6 / 7.5, 3.7 / 8.2 | 6.8 / 9.1 | <= 10 |
| whole read, warm page cache, MB/s | 1,144, 1,264, 1,176 | 1,762 | >= 500 |
| the same, cold | 1,223, 1,209, 1,274 | 695 | >= 500 |
| bytes read from files per byte served, cold | 0.60 | 1.02 | |
| chain depth of that version | 6 | 2 | |
| largest node with four transfers, MiB | 434, 422, 421 **miss** | 244 | <= 256 above 114 of caches |

`many-readers` (8 cores, load 10 to 48, `13ba8e0`): 200 clients fetched one 2 GB version in 72 s. With a node's default
cache it was rebuilt 2.3 times on three nodes, which used 70, 50 and 84 s of CPU. The goal is about once per node, spread
over the site. With the 228 MiB that `dev` gives each of nine nodes, it was rebuilt 7.6 times (**miss**).

## Full-size files

`run fullsize --versions 300 --rates 5:5,50:50 --duration-s 15`, idle, `1d53aac` and `baseline` alternately, three runs each. The largest file has
216 MB, and a class has 2 to 43 operations at 5/s. Each cell is the p99 of latency / limit, whose goal is at most 1. No operation failed.

| `--routing`, rate | operation | < 1 MB | < 10 MB | < 100 MB | < 1 GB |
|---|---|---|---|---|---|
| `holder` (raw bodies), 5:5 | save | 0.22, 0.21, 0.18 | 0.63, 0.71, 0.71 | 0.86, 0.76, 0.77 | 0.28, 0.27, 0.28 |
| | save, `baseline` | 0.41, 0.24, 0.24 | 2.4, 1.8, 1.7 | 4.3, 3.9, 3.6 | 0.84, 0.46, 0.35 |
| | read | 0.09, 0.05, 0.07 | 0.34, 0.30, 0.32 | 0.37, 0.39, 0.37 | 0.37, 0.32, 0.33 |
| `holder`, 50:50, **miss** | save | 0.85, 0.77, 0.69 | 1.9, 1.8, 1.5 | 1.8, 1.3, 1.3 | 0.73, 0.80, 0.67 |
| | save, `baseline` | 1.8, 1.1, 1.8 | 26, 5.2, 6.2 | 29, 9.6, 9.8 | 4.9, 1.2, 4.1 |
| | read | 0.13, 0.61, 0.23 | 1.4, 1.2, 1.02 | 1.4, 0.93, 1.25 | 1.04, 0.91, 0.78 |
| `client`, 5:5 | save | 0.28, 0.35, 0.31 | 0.82, 0.96, 0.83 | 1.04, 1.30, 1.03 **miss** | 0.18, 0.20, 0.18 |
| | read | 0.10, 0.11, 0.06 | 0.50, 0.49, 0.52 | 0.66, 0.67, 0.74 | 0.85, 0.81, 0.80 |
| `client`, 50:50, **miss** | save | 1.6, 0.77, 1.02 | 2.5, 1.9, 1.9 | 3.0, 1.5, 2.3 | 1.14, 0.50, 0.52 |
| | read | 1.5, 0.49, 0.25 | 2.0, 1.2, 1.2 | 2.7, 1.6, 1.7 | 2.6, 1.5, 1.8 |

At 50:50 the nodes use 14 to 17 of the 32 cores, and the generator shares the rest. Decompressing and hashing a version takes 1.3 to 2.0 ms of CPU
for each MB, at every site and for every uncached read. The current client library failed against `baseline`, so its rows have no comparison.

## Codec

`cargo run --release -p deltastore-delta --example codec_benchmark -- SUITE`, in memory.

| suite | measure | result | goal |
|---|---|---|---|
| `encode`, idle, three runs | one core, 2 to 256 MiB, 2% edits | 2.4 to 6.4 GB/s | |
| | against the program `zstd -3 --patch-from`, its start and file reads included | 14.8 to 40 times; **miss** in 1 of 36 | >= 15 |
| | against the zstd library in the same process | 3.3 to 14 times | |
| | delta / the program's delta | 0.81 to 0.99 | <= 1.05 |
| `scale`, load 150 | time for 2 GB / time for 200 MB | 5.2 to 7.8 | <= 10 |
| `adversarial`, busy machine | slowest input, one random field in each 64-byte record | 0.07 GB/s | |
| | throughput at 8 MiB / at 80 MiB | at most 1.8; 4.1 for unrelated random data **miss** | linear time |

## Disturbances

`studio` at 500 saves/s and 5,000 reads/s unless `--rates` is given; idle. A ratio is the p99 during the event over the p99
without it, as saves / reads. No operation failed in any row.

| command | commit | result | goal |
|---|---|---|---|
| `storm --duration-s 5` | `13ba8e0` | 0.98 / 1.04; no bytes rewritten | <= 1.2 |
| `silent-site` | `13ba8e0` | 0.90 / 0.83; save p99 12.8 ms in the worst second | no save waits |
| `scrub --versions 30000 --duration-s 7` | `1d53aac` | 1.01 / 0.94 | <= 1.5 |
| `catch-up --versions 20000 --duration-s 6`: 180,000 missed saves in 34 to 39 s | `1d53aac` | 0.96 / 1.03, 0.91 / 0.91, 1.06 / 1.32 | <= 1.5 |
| `membership --nodes-per-site 4 --versions 40000 --duration-s 6`: remove, in 11 to 20 s | `1d53aac` | 1.12 / 1.06, 0.97 / 0.89, 1.22 / 0.97; moved 1.56 (**miss**), 0.95, 0.97 / N | <= 1.5; <= 1.2 / N |
| the same: add, in 25 to 40 s | `1d53aac` | 1.09 / 1.04, 0.98 / 0.91, 1.07 / 0.98; moved 1.08, 0.55, 0.67 / N | the same |
| `dead-node --nodes-per-site 4 --versions 30000`, 8 cores, tmpfs | `d4986ac` | 1.37 / 1.33, 1.35 / 1.42, 1.46 / 1.30, for 12 to 14 s; save p99 16 to 23 ms in the first second | <= 1.5 |
| `node-failure --versions 20000 --rates 2500:25000 --duration-s 8`: killed | `1d53aac` | p99 of the worst second: 20 / 4.3, 19 / 6.4, 24 / 6.7 ms | <= 50 ms |
| the same: paused | `1d53aac` | 30 / 5.4, 24 / 4.4, 24 / 5.0 ms | <= 50 ms |
| the same with `--versions 10000 --wan-rtt-ms 80` | `59e2cdc` | killed 167 / 96 ms; paused 185 / 87 ms | <= 290 / 210 ms |

`node-failure`, `membership` and `dead-node` send all load through the client library. The 80 ms row ran just before that commit's rebase.
`dead-node` has no WAN delay; with one, the dead node's reads take a round trip until its content is back. A removal moves what its node holds,
which varies from run to run with the placement of a few large histories.

## Scale

| command, conditions | measure | result | goal |
|---|---|---|---|
| `long-history`; 8 idle cores, tmpfs, `e112bd0` | p99 with 100,000 versions / with 20, three rounds: save; read; heads | 1.23, 1.10, 1.13; 1.21, 1.10, 1.17; 1.06, 1.08, 0.89 | <= 1.5 |
| | the same with the content cache | 1.11, 0.94, 1.07; 1.28, 1.22, 1.16; 1.02, 1.09, 1.07 | <= 1.5 |
| `many-files --sites 2 --nodes-per-site 1`: 20 M files, 40 M versions; tmpfs, 6 cores of a busy machine, `2c21b9a` | p99 / that with 200,000 files, three rounds: save | 1.02, 1.13, 1.00; 1.34 at worst in two earlier runs | <= 1.5 |
| | read; heads; listing of 1,000 | 1.15, 1.12, 0.97; 1.04, 1.07, 0.92; 1.01, 1.01, 0.84 | <= 1.5 |
| | largest node under that load; during the fill, on an earlier build with mimalloc | 591; 1,453 MiB | <= 2 GiB |
| | a killed node is ready after | 2.3, 1.2 s | <= 10 s |
| | catch-up of 2,000; of 20,000 versions | 4.2 s, 0.42 MB; 6.1 s, 4.1 MB. With 200,000 files: 1.6 s; 3.8 s, and the same bytes | follows what was missed |
| `balance --sites 2 --nodes-per-site 32`, 1 M versions; `e112bd0` | fullest node / mean at each site, by hashing alone | 1.89, 1.75 **miss** | <= 1.15 |
| | after `site rebalance`, which moved 4% | 1.06, 1.06 | <= 1.15 |
| `idle --nodes-per-site 100`; tmpfs, `1d53aac` | CPU time of an idle node | 0.46% of a core | < 1% |
| `membership-traffic --nodes-per-site 4 --versions 50000`, no load, three runs; `d5a3b49` | content moved: remove; add | 1.12, 0.99, 1.09 / N; 1.13, 0.99, 1.09 / N (15 to 17 MB) | <= 1.2 / N |
| | WAN bytes of calls that can carry content | 0 in all six | 0 |
| | all WAN bytes: digests, layouts, votes and pings | 1.0 to 1.3 MB | |

## Separate machines

Virtual machines on AMD EPYC hosts, 80 ms and 200 Mbit/s between each pair of sites, HTTPS, one run each. Their network is
tunnelled through their own cores: the LAN has a round trip of 3.4 ms and moves 55 to 200 MB/s, so the limits' 250 and 500 MB/s are out
of reach. An `fdatasync` takes 1.0 ms, and the roofline of a small save is 96 ms. Speeds differ by up to twice between machines. The
commands are in [benchmarks.md](../../docs/contributor/benchmarks.md#separate-machines).

Three sites of three four-core machines, with the load at one site:

| measure | result | goal | commit |
|---|---|---|---|
| `run studio --versions 300 --rates 5:20`, two 40 s steps: p50; p99 of saves | 98, 98; 111, 109 ms. On noisier hosts the p99 was 122 to 129 ms | **miss:** p99 <= 100 ms; inside the limit of 130 ms | `9674f90` |
| saves with 1% loss, p90 / p99 | 108 / 113 ms | p90 <= 130 ms | just after `3dfa606` |
| the same on one machine behind an emulated link, three steps: p90; p99 | 93, 96, 97; 98, 168, 101 ms | p90 <= 130 ms | `1592991` |
| `run fullsize --versions 60 --rates 1:1 --routing holder` (raw bodies): p99 / limit | saves 5.1 to 5.4, reads 4.9 to 5.6 | **miss:** <= 1; that LAN moved 55 MB/s | `9674f90` |
| `large-save --versions 300 --rates 5:20`: a 2 GB incompressible first version | 84.4 s; 84.0 s | <= 88 s | `9674f90`; `f4a22de` |
| p99 of small saves during it / quiet p99 | 1.29; 1.22. About 2.1 in the second run's first 30 s (**miss**) | <= 1.5 | the same |

Three sites of three eight-core machines, `run fullsize --routing client`, without reads. Each cell is the p99 of latency / limit
for each step; the goal is at most 1. No save failed. The limit's WAN term uses the changed bytes before compression, so it is
more generous than the delta's size would be.

| load | < 1 MB | < 10 MB | < 100 MB | < 1 GB | commit |
|---|---|---|---|---|---|
| 5 saves/s at one site, `--versions 300`, two 20 s steps | 0.90, 0.84 | 1.05, 1.18 **miss** | 1.17 **miss**, 0.83 | 0.45, 0.61 | `2770f8f` |
| 16.7 saves/s at each site, `--versions 300` each, two 15 s steps: site a | 1.23, 1.08 **miss** | 1.59, 1.40 **miss** | 1.68, 1.66 **miss** | 0.75, 0.52 | `b9b787d` |
| site b | 0.86, 0.90 | 1.14, 1.11 **miss** | 1.64, 1.18 **miss** | 0.85, 0.57 | |
| site c | 0.95, 0.94 | 1.66, 1.12 **miss** | 1.35, 1.11 **miss** | 0.44, 0.56 | |
| 5, then 50 saves/s of only four files at one site, `--versions 60` | | 1.14, 2.25 **miss** | 0.85, 2.93 **miss** | | `2770f8f` |

At 50 saves/s from three sites, the median save took 128 to 141 ms. The whole run sent 3.1 GB between sites for 1.5 GB of content at each.
`b9b787d` had `restarts_bbr` on, which adds 5 to 30 ms to the p99 of such saves.

One-core machines, `run studio --versions 1500 --depots 16` from 18 generators, with ten reads for each save and 15 s a step after one
step of warm-up; `b9b787d` with `restarts_bbr = false`, the default. Each cell is the p99 of saves / reads in ms, and in parentheses the p99 of a save's
latency / limit. A star marks a step in which about 1 operation in 10,000 was refused.

| saves/s for each machine | 10 | 12 | 14 | 16 | rate inside the limits / that of 3; goal >= 80% |
|---|---|---|---|---|---|
| 3 machines a site, three clusters merged | 118 / 14 (0.91) | 119 / 15 (0.89) | 123 / 16 (0.94) | 126 / 15 (0.95) | |
| 12 | 119 / 17 (0.91) | 125 / 19 (0.96) | 133 / 19 (1.01) | 131 / 20 (0.99) | at most 75% **miss** |
| 32 | 131 / 22 (0.99) | 131 / 21 (0.99) * | 139 / 23 (1.05) | 145 / 26 (1.10) | at most 75%, or 63% without refusals **miss** |
| 32, `--routing owner` | 131 / 15 (0.99) | 145 / 19 (1.09) * | 159 / 26 (1.22) | | at most 63% **miss** |

The first three rows use `--routing holder`, which follows the [read routes](../decisions/read-routes.md). The ratios are upper bounds, because the
smallest clusters were inside the limits at the last step; an earlier build was outside them at 18. Saves over 100 KB and reads over 1 MB
miss their own limits at every size, by up to 3.7 times. At 14 saves/s a machine handles 1.34 times the packets in a site of 32 as in one of 3,
and is 50% busy instead of 43%, which bounds the ratio at about 85%. One depot on 32 machines a site sustains 539 saves/s with 5,400 reads/s (125 / 11 ms), and has 163 / 18 ms at 711 (`e112bd0`).

Eight sites of three four-core machines, the same command from 24 generators at 500 saves/s and 25,000 reads/s in all, two steps of 15 s; just before `b9b787d`.
No operation failed.

| | `--routing holder` | `--routing owner` | goal |
|---|---|---|---|
| save / read p99, ms | 125 / 19, 113 / 14 | 135 / 31 **miss**, 124 / 18 | <= 130 / 50 |
| p99 / limit of saves under 1 MB, from 100 KB | 1.02 **miss**, 0.92 | 1.12 **miss**, 0.94 | <= 1 |
| p99 / limit of saves; of reads, over 1 MB | 1.5, 1.3; 1.8, 1.25 **miss** | 1.7, 1.6; 2.9, 1.8 **miss** | <= 1 |

A bare TCP connection between two such machines needs 10 to 30 ms for 1.5 MB, of which the limits allow 3 to a read and 6 to a save.

| cluster, `e112bd0` | measure | result | goal |
|---|---|---|---|
| 3 sites of 104 nodes, each on one core of an 8-core machine, with 6 to 9 links between two sites | 500 saves/s and 25,000 reads/s: save / read p99 | 125 / 19 ms | <= 130 / 50 |
| | saves over 100 KB, reads over 1 MB: p99 / limit | 1.1 to 2.6 **miss** | <= 1 |
| | an idle node | 0.46% of a core (0.65% on the worst machine), 28 KB/s | < 1%, < 50 KB/s |
| 2 sites of three 8-core machines, one link; `site-rebuild`, two runs, `a8c6ab9` | rebuild of an erased site with 367 MB of content and about 190 MB of metadata | 22.2, 23.1 s; 148, 140 Mbit/s toward the site **miss** | >= 160 Mbit/s |
| | WAN bytes in both directions / stored bytes; / content alone | 0.8; 1.22 | <= 1.2 of the stored bytes |
| | ready after; p99 of heads and of reads from then on, at 20 a second | 11.4, 9.6 s; 11, 13 ms and 430, 784 ms, with no error | once the catalog is in |

The link alone would allow the rebuilt site to be ready after 2.3 s and complete after 16.9 s. It is partly idle during the copy of the catalog,
and at the end, when one node fetches alone. A read of a content that has not arrived crosses the link.

**Estimate, not measured.** At a peak of 500 saves/s and 25,000 reads/s, three sites of 100 nodes have the cost of the requests to
spare: they served those rates of 31 KB versions with about 5% of a core for each node. With 31 MB versions, each node rebuilds and sends
2.6 GB/s on average, so its network and disks are the limit, and the holder of a popular file has several times that unless clients spread
their reads. At 2.9 G versions a node holds 29 M contents, fewer than the 40 M measured, and 87 M catalog records, which need about
512 MiB of `catalog_cache_bytes` if the depots are many and even.

### WAN transports

`experiments/wan-transports/run` emulates 80 ms and 200 Mbit/s on one machine; load 13 to 25, `1592991`. Times are p50 / maximum, in ms.

| | TCP with BBR (used) | QUIC with BBR |
|---|---|---|
| 100 KB; 1 MB, after idle | 91 / 101; 122 / 189 | 86 / 113; 123 / 125 |
| 30 KB beside a bulk transfer | 92 / 135 | 212 / 484 |
| bulk, Mbit/s | 176 | 186 |
| with 1% loss: 100 KB; 1 MB; bulk, Mbit/s | 191 / 267; 630 / 950; 123 | 162 / 181; 197 / 204; 187 |
| CPU seconds per GB, on loopback | 2.5 | 5.9 |

## Not measured

- `run fullsize` with files above 216 MB; 2 GB files are measured singly.
- 20 M files on a disk with a cold page cache, or with three replicas a site.
- Overload on separate machines.
- The removal of a dead node with a WAN delay.
- `large-file` with a cold page cache, or beside git, Mercurial, xdelta3 and Borg.
- The binary of `scripts/build-release`, which is optimized across crates. Every figure is from `cargo build --release`.
