# Server CPU, overload and memory

The goals were 1 ms of CPU per save on all nodes, 0.15 ms per read, 80% of the peak under three times
the peak load, and 256 MiB above the caches during four 2 GB transfers. The first round of work, which
the sections up to "300 nodes" describe, made no save cheaper. "Second round" made it a quarter
cheaper, and explains why 1 ms is out of reach on these machines.

Unless a figure is called earlier, it comes from a 32-core virtual machine that other jobs shared, at
load averages from 8 to 190. Most are single runs of a few seconds, with 6,000 to 30,000 versions.

## Roofline

The counts are from the code, for three sites of three nodes and a request at the holder. The unit
costs are estimates for a physical core, not measurements.

| a save of 31 KB | count | estimate, µs |
|---|---|---|
| round trips in series | 1 WAN and 2 LAN | |
| syncs | 4 in series; 3 of content and 9 of the catalog in all, shared by a batch | 12 × 30 ÷ batch length |
| messages | 2 HTTP, 4 WAN, 12 LAN | 17 writes and 17 reads × 5 = 170 |
| log appends | 12 | 40 |
| chain records read and checked | up to 17 at each of 3 holders | 60 |
| content: 3 hashes, 1 encode, 3 rebuilds, about 8 copies | | 146 + 2 × 89, an earlier measurement of the store alone |
| catalog index updates | 9 | 50 |

Counting appends and chain reads once, that is about 0.6 ms with full batches and 0.9 ms without. So
1 ms leaves almost nothing for waking threads, and each message wakes one or two, as does each sync.

A read by version has no round trip and no sync: one socket read, one catalog lookup, and one socket
write with one copy, about 25 µs. A cache miss adds up to 17 `pread` calls, a rebuild and a hash,
about 100 µs.

## Where a save's time goes

Earlier measurements on an 8-core machine gave 4.0 ms per save at 1,250 saves/s without the pause
between syncs, 2.8 ms at 2,500/s with it, and 0.2 ms per read. Content inserts were about half of that
profile, and mimalloc changed nothing (4.50 and 4.49 ms against 4.44 and 4.43) with 20% more memory.

On 32 cores the profile differed. At 2,500 saves/s system calls had 40% of the samples: futex 12%,
`writev` 8%, `fdatasync` 8%, `epoll_wait` and `pread` 3% each. Inserts had 14% (without their rayon
jobs and the frames that C code hides), and the catalog 7%. The two largest symbols were the kernel's
context switch and the unlock after a wake-up, 21% together.

| 2,500 saves/s and 25,000 reads/s, load average 8 to 23 | ms per save | ms per read | save p99, ms |
|---|---|---|---|
| 4 worker threads a node, first and last run | 4.41, 4.50 | 0.152, 0.148 | 18, 19 |
| jemalloc | 4.33 | 0.159 | 18 |
| mimalloc | 4.45 | 0.167 | 18 |
| 2 rayon threads | 4.24 | 0.148 | 18 |
| 2 worker threads | 3.64 | 0.133 | 21 |
| 2 worker threads, and a pause of a timer tick after a shared socket write | 3.57 | 0.170 | 24 |
| 1 worker thread | 2.86 | 0.123 | 42 |

glibc's allocator had 13% of a profile, so I expected another allocator to help. It did not. Only fewer
threads did, which fits the profile: the cost is in waking idle cores. For the same reason a save looks
cheaper on a busier machine, 2.2 ms at a load average of 130. `dev` keeps four threads, because two a
node cap the cluster at 18 cores, and 5,000 saves with 50,000 reads need about 19 at these costs.

| pause after a shared sync, 2,500 saves/s, load average 44 to 54 | ms per save | save p99, ms |
|---|---|---|
| none | 5.42, 3.97 | 22, 40 |
| 2 ms, the default | 3.54, 3.72 | 346 (a stall), 23 |
| 4 ms | 4.15, 3.90 | 31, 48 |

The pause gained 6% and 35% in the two pairs, which is within this machine's noise, and a longer one
gained nothing. Sleeping 300 µs before a worker parks, to collect events, gave 3.16 against 3.54 ms
and 2.40 against 2.45 ms. It delays a lone request, so it was dropped, as was the pause after writes.

No run held 5,000 saves/s with 50,000 reads/s. The load average was over 35 in each, the nodes got at
most 11 cores, and the generator itself lagged by 0.3 s or more, so these runs do not show the limit.

## Overload

On separate one-core machines, twice a sustainable load had made saves stop and reads wait 10 s. Nine
nodes with HTTPS, 10 ms between sites and one worker thread each, confined to three cores with
`taskset`, reproduce that. Their peak is near 500 saves and 5,000 reads a second. There were four causes.

1. A small read completes in one poll, so it was never in progress beside another, and admission did
   not see the thousands that waited in the run queue. A saturated node now yields after it admits a
   request. The limit falls faster when timers are later, and to 8 instead of 64.
2. Each waiting request makes its client open another connection, whose handshake delays the next.
   A node that is shedding now runs 8 handshakes at once and closes further connections.
3. The handshakes used P-384, over 8% of the profile. The server preferred X25519, but rustls follows
   the client's order, and a rustls client offers P-384 first. Nodes no longer accept it.
4. The failure detector's 20 ms are less than the scheduling delay, so work can go to fallback holders
   that lack the bases. The margin now doubles after each false suspicion. This follows from the code:
   suspicions were not counted, and the change was not measured by itself.

| code, in the order run | offered saves/s | completed saves/s | completed reads/s | read p99, s |
|---|---|---|---|---|
| before | 500 | 242 | 2,403 | 5.1 |
| before | 1,500 | 136 | 1,517 | 6.8 |
| yield, 16 handshakes, margin | 500 | 289 | 2,865 | 2.2 |
| yield, 16 handshakes, margin | 1,500 | 195 | 1,952 | 4.0 |
| also the lower limits | 500 | 366 | 3,707 | 0.2 |
| also the lower limits | 1,000 | 160 | 1,600 | 2.9 |
| also the lower limits | 1,200 | 170 | 1,719 | 2.4 |
| all changes | 900 | 377 | 3,671 | 1.0 |
| before, with a generator that offers X25519 first | 900 | 41 | 518 | 9.0 |
| all changes | 500 | 482 | 4,801 | 0.2 |
| all changes | 1,500 | 253 | 2,782 | 1.5 |

Ten reads are offered with each save. Steps last 6 s, and the rates include the time to drain. Other
jobs took up to a third of the three cores, so the rows do not rank the single changes reliably; one
run with the lower limits even shed 40% of a load of 300 saves/s, just after other jobs began. Nodes
kept their data on disk in the first six rows and in memory in the rest.

At three times the peak 57% of it is completed, not 80%. A refusal over HTTPS still costs a socket
read and a write, on the same cores. Refusals are not fast at first either: the read p99 was over a
second for the first two seconds at 900 saves/s, and 0.14 s in the fifth.

Linux doubles a process's descriptor table on demand, and in a process with two threads each doubling
from 256 to 8,192 blocked for 15 to 32 ms. That falls on a burst of connections, so nodes and the load
generator now grow the table at start. Its effect on latency could not be told from the noise.

## Memory during large transfers

An earlier run had reached 1.5 GB with 342 MiB of caches. Much of the excess was freed memory that
glibc kept in one arena for each thread. `large-version`, two sites of one node, 336 MiB of caches:

| 500 MB file, 8 versions | peak, MiB | warm read, MB/s |
|---|---|---|
| glibc | 819 | 1,476 |
| a fixed `mmap` threshold of 256 KiB | 423 | 601 |
| 4 arenas, beside the next two | 388 | 1,037 |
| jemalloc | 701 | 939 |
| mimalloc | 732 | 960 |
| 8 arenas | 409 | 1,546 |

Nodes now use 8 arenas. With a 2 GB file and 4 versions the peak fell from 849 to 538 MiB, 202 MiB
above the caches; reads ran at 1,385 and 1,449 MB/s, and saves took 4.3 and 4.5 s. Lock contention on
8 arenas in a node with many more worker threads was not measured.

## 300 nodes

`idle --nodes-per-site 100` now starts, saves its 10,000 versions in 8 s and ends, in 99 s with its
60 s of settling. An idle node used 0.995% of a core and sent 0.3 KB/s to other sites.

## Second round

### The machine is bound by memory latency

The roofline above assumed a physical core. On this virtual machine a dependent load takes 24 ns in a
working set of 1 MB, 174 ns in 4 MB and 341 ns in 256 MB: there is no usable cache beyond a core's own
1 MB. An `fdatasync` of an append costs 159 µs of CPU, not 30, and applying one small record to a
catalog about 30 µs, not 6. The profile is flat: apart from the kernel's wake-ups, no symbol has 4%.

| share of a save's CPU at 2,500 saves/s (2.9 ms, 12 cores) | % |
|---|---|
| 3 content inserts: loading chains 6, encoding 6, hashing the input 3, publishing 3, estimates 3, other 5 | 26 |
| socket writes and reads, `epoll`, TLS | 18 |
| tasks, timers, dispatch and message coding of 8 calls | 23 |
| 9 catalog updates, and the scans of their logs | 10 |
| the HTTP handler and the origin's rounds | 9 |
| syncs | 7 |
| futex | 5 |

The first, fourth and fifth rows alone are 1.3 ms, with no message and no sync. So no batching
reaches 1 ms here. Sending several commits in one call was estimated at 10% and not built, because
one commit that waits for a missing parent would hold back the others.

### What each change gained

Server cores at 2,000 saves/s and then at 30,000 reads/s, on 12 cores of a busy machine. Repeats differ by
about 5%, so smaller differences mean nothing.

| change | before | after | kept |
|---|---|---|---|
| mimalloc, whole contents up to 4 MiB, and reads from cached links, together | 8.13, 5.50 | 7.29, 4.69 | in part |
| jemalloc instead of mimalloc; the largest node fell from 597 to 343 MiB | 6.72, 4.59 | 6.96, 4.78 | yes |
| huge pages for jemalloc; they add 1 ms to each start of the CLI | 6.96, 4.78 | 6.81, 4.87 | no |
| one worker thread instead of two, at 1,500 and 25,000 | 6.72, 4.87 | 5.79, 4.17 | no: the goal needs 2.2 cores a node |
| each node pinned to one core as well | 5.79, 4.17 | 5.40, 3.76 | no |
| three quarters of the cache for the store, memtables sized ahead, fewer reallocations | 7.09, 4.75 | 7.13, 4.74 | yes: for histories far above this run's 40,000 versions |
| fat LTO with one code generation unit and `panic=abort`, without frame pointers; 6 minutes to build instead of 1.7 | 7.13, 4.74 | 6.57, 4.47 | LTO, in the release archive only |

The allocator, the 4 MiB limit and the cached links were not measured apart. Preloading an allocator
into the old binary gave 0 to 7%, although glibc had 15 to 20% of the profile: most of that time is the
first touch of a cold block, which another allocator pays too. The token cache was not measured by
itself; parsing had about 2% of a read.

Half of the old 0.30 ms per read was no read at all. Recompression ran whenever no *save* arrived, so
a load of reads alone had a core of zstd -19 beside it on every node. It now waits for an idle node.

### A pause before parking, again

Sleeping 1 ms before a worker parks collects events into batches. On an idle 32-core machine, three
runs each, alternately:

| | without | with |
|---|---|---|
| server cores at 2,500 : 25,000 | 14.4, 14.0, 14.1 | 11.3, 12.0, 12.7 |
| save p50 there, ms | 11.5, 12.0, 11.8 | 18.7, 20.0, 21.9 |
| server cores at 5,000 : 50,000 | 20.8, 20.0, 20.2 | 18.7 (overloaded by a stall of the host), 19.7, 20.1 |
| save p99 there, ms | 55, 68, 55 | 514, 52, 58 |
| CPU per save alone, ms | 2.77, 2.64, 2.69 | 2.24, 2.24, 2.42 |
| 150,000 closed-loop saves, s | 25, 27, 25 | 43, 41, 42 |

It saves CPU only while there is CPU to spare, and nothing at the peak, where batches form by
themselves. It was dropped; it is one call of `on_thread_park`.

### Saves of 1 to 2 MB

A trace of the inserts shows that the slowest are rewrites and the edits just after them. A rewritten
1.5 MB text scene took 42 ms to encode against its parent, 57 ms more against the earlier base that the
policy chose, and 49 ms for that second encoding at the other site, all in series. A rewritten texture takes
13 ms as a useless delta and 15 ms as a snapshot, at each site. The limit allows 4 ms for each MB, and
zstd -3 alone needs about 10 on one core here. Rewrites are 1% of the saves, so they are the class's p99.

| attempt | result |
|---|---|
| contents up to 4 MiB whole in memory and in the cache | kept. An ordinary insert of 1.5 MB takes 1 to 15 ms |
| aligning and compressing one window on several threads (`experiments/parallel-windows`) | the slowest encoding fell from 50 to 30 ms, and the next from 17 to 8; the search for long copies stays serial. The corpus needed 9% more WAN bytes and 1.7% more storage. The slowest saves of three loaded steps took 121, 132 and 159 ms, against 76, 86 and 159 |
| composing instead of encoding again when the skipped links exceed 64 KiB | 43, 91 and 175 ms, and 0.5% more storage: composing dense links is as slow |

What is left is to abandon the delta of a rewrite early and to accept the origin's stored form at the
other site. Both trade stored or sent bytes for the slowest 1% of 0.4% of the saves.

### Where it ended

Against `baseline` over 1 M versions, the rate at which the overall p99 holds rose from 2,500 : 25,000 to 4,000 : 40,000, and a save's CPU fell from
4.3 to 3.1 ms. The goal's 5,000 : 50,000 holds over 150,000 versions, but not over 1 M, where a read costs 0.27 ms instead of 0.19 because more
of them rebuild a chain. The nodes then use 22 cores and the generator about 5. Six worker threads a node instead of four gave a save p99 of 44, 35 and
38 ms against 62, 31 and 34 over the short history, at 1 to 11% more CPU per save, so `dev` keeps four.

The smaller part cache had a cost that I did not check for: with `dev`'s share of 228 MiB, 200 readers of a 2 GB version rebuild it 7.6 times, against 2.3
with a node's default of 512 MiB. That the split is the cause is likely, but was not bisected.
