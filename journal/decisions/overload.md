# Overload: shed on the backlog, not on the requests in progress

**Problem.** At three times the peak, refusals took 230 ms, a cluster with HTTPS kept 57% of its peak,
and one-core machines stalled for over 10 s. [server-cpu.md](../measurements/server-cpu.md) has the first attempt.

`deltastore-bench overload` on one machine mostly measures the generator: it has 8,192 requests in
flight and completes about 60,000 a second, which is 140 ms each before any node is involved. So
`experiments/overload/run` confines nine HTTPS nodes, 10 ms between sites, to a few cores and gives
the generator the rest. Figures are single 7 s steps on an idle 32-core machine unless noted.

## Three designs

1. *A limit on small requests in progress, cut while a timer fires late.* This was the old one. Saves
   that only wait for the WAN fill the limit, and the timer misses most of the backlog; see below.
2. *A limit on the admitted requests in the run queue.* It removed the first flaw, but on a busy machine
   it refused a ninth as many requests as design 1, with a p99 of 2.9 s. The generator lagged too, so
   that run proves little, but it sent me to tokio's scheduler. A worker's own queue holds 256 tasks, and
   the overflow goes to a shared queue that is served rarely while the own queue has work. A timer and a
   yield both wake into the own queue, so neither sees a long backlog. Dropped.
3. *Refuse while a probe is overdue.* The probe sleeps and then returns from a blocking thread, which
   puts it at the end of the shared queue. Nothing adapts: once probes have been late for 150 ms, each
   cycle admits for 10 ms and then refuses until the probe has arrived. Built.

| three cores, offered saves : reads per second | completed reads/s, 1 | 3 | p99 of a refused read, ms, 1 | 3 |
|---|---|---|---|---|
| 800 : 8,000 | 8,016 | 8,025 | 5 refused | none refused |
| 2,100 : 21,000 | 3,017 | 6,301 | 2,343 | 432 |

Design 3 also closes a refused connection in the accept loop. Before, the refusal became an `anyhow`
error, whose backtrace was about 4% of a profile under `RUST_BACKTRACE=1`. That gain was not measured
by itself.

| design 3 at `c3d4c5f`, offered reads/s | completed | p99 of a refusal, ms | nodes' cores |
|---|---|---|---|
| three cores: 9,000 | 8,984 | none refused | 2.7 |
| 11,000 | 10,648 | 156 | 2.9 |
| 13,000 | 9,491 | 95 | 3.0 |
| 20,000 | 6,957 | 293 | 3.1 |
| 30,000, beside `perf` | 4,156 | 1,114 | 3.2 |
| nine cores: 26,000 | 25,832 | none refused | 7.5 |
| 60,000 | 22,029 | 412; generator lag 153 | 8.9 |

At `13ba8e0`, `overload` kept 0.79, 0.92 and 0.76 of 2,800 : 28,000 on nine cores, with a refusal p99 of 530 to
635 ms over 6 s that include the onset. So goodput is near its goal there, and refusals are still not fast.

## Why three cores keep 40%, not 80%

An operation costs about 250 µs at the peak. To keep 80% at three times the load, a refusal may cost
23 µs. In the profile at 30,000 reads/s:

- `writev` alone had 17% of the cores, about 20 µs for each reply. On loopback it includes the
  receiver's TCP stack.
- The nodes accepted 14,000 connections a second, and closed nearly all. An HTTP/1.1 client opens one for
  every request that finds none idle. I suspect that the node with the hottest files cannot even refuse
  as fast as its requests arrive, since it gets a third of a core; I did not measure nodes apart.
- Compression and matching took several times their share at the peak. The generator goes on editing a
  file whose save was refused, so an accepted save carries several edits. That is the likely cause; I
  left the workload as it is.

So the rest is in the cost of HTTP/1.1 over TLS, and needs clients that send less. The client library
does: it has at most 256 requests at a node and pauses after `overloaded`.

Other constants were no better at 2,700 : 27,000, and the runs vary with the placement of the hot files:

| sleep + margin, ms | admitted while overdue | handshakes | completed reads/s | p99 of a refusal, ms |
|---|---|---|---|---|
| 2 + 8, chosen | 8 | 8 | 4,679 | 778 |
| 1 + 2 | 8 | 8 | 3,412 | 758 |
| 1 + 2 | 2 | 8 | 4,312 | 791 |
| 1 + 2 | 2 | 2 | 2,561 | 713 |
| 1 + 2 | 2 | 64 | 3,214 | 746 |
| 0 + 1 | 2 | 8 | 3,701 | 946 |
| 0 + 1 | 0 | 8 | 2,307 | 795 |
| 1 + 2, and shedding after 50 ms | 2 | 8 | 3,917 | 569 |

## A saturated node elsewhere

A node with an idle processor admitted 2,048 saves however slow the other sites or the catalog replicas
were, and they all timed out. That is a stall like the one of the one-core machines. A second limit now
lowers the reads or saves in progress, to 64 at least, while most of them take over a second.

Site a on four cores and the other six nodes on one, with 1,200 saves and 1,200 reads a second at site a
for 14 s, on a busy machine. The first row also has design 1, and the second design 3.

| | completed saves/s | `outcome_unknown` | seconds in which no started save succeeded |
|---|---|---|---|
| before | 96 | 10,586, after up to 9 s | 9 of 14 |
| after | 610 | 0 | 0 |

This was not repeated on separate machines.
