# Server CPU, overload and memory

The goals were 1 ms of CPU per save on all nodes, 0.15 ms per read, 80% of the peak under three times
the peak load, and 256 MiB above the caches during four 2 GB transfers. The save goal is missed by a
factor of 2.5 or more, and the overload goal is not shown to be met. Nothing here made a save cheaper.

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
