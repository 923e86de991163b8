# Throughput of large sites, idle nodes and a site's rebuild

All runs are on virtual machines with 80 ms and 200 Mbit/s between sites, whose network is tunnelled through their own cores.
Each figure is from one run. The commit is `e112bd0` unless another is named.

## Throughput for each machine

**Problem.** At 32 machines a site, each kept 52% of its rate in a site of 3. In a large site a holder is rarely a catalog
replica, so each read and save called one. Generations older than 2 s were refreshed on the save's path, at both sites. And 16
depots put their 48 replicas unevenly.

**Changes.**

1. A cache of versions at nodes that are no replica, filled by commits and lookups. Storing the record with the content
   would also serve cold reads, but costs 166 B a version, and the metadata budget has 50 left.
2. The origin refreshes generations during the upload. A remote site uses them at any age, since a stale one costs it only a
   local repetition.
3. A log scan stops ranking nodes at the first that beats the asker.
4. `site rebalance` spreads the replicas of busy partitions.

One-core machines, 16 depots, ten reads for each save, requests sent to the holder. Each cell is the p99 of saves / reads
in ms over 18 generators; the limits are 130 and 50. A star marks a step with errors.

| saves/s for each machine | 5 | 10 | 15 | 20 | 30 |
|---|---|---|---|---|---|
| 3 machines a site | 110 / 16 | 112 / 15 | 121 / 16 | 130 / 20 | 210 / 46 |
| 12 | 119 / 16 | 125 / 17 | 180 / 32 | 222 / 46 * | 373 / 73 * |
| 32, commit `f097fc9` | 134 / 23 | 239 / 75 | | | |
| 32 | 122 / 17 | 165 / 28 | 204 / 41 * | 334 / 72 * | 782 / 134 * |
| 32, rebalanced | 123 / 19 | 146 / 23 | 251 / 49 * | 356 / 70 * | 741 / 131 * |
| 3, requests to any node | 112 / 19 | 123 / 18 | 125 / 20 | 175 / 38 | |
| 12, requests to any node | 132 / 31 | 174 / 56 | 424 / 191 * | 782 / 348 * | |

**The goal is still missed, by more**: inside the limits, 12 machines keep 50% and 32 keep 25%, because the small site gained most.
Changes 1 to 3 were not measured apart from each other, or from the general work on CPU time. The effect of 4 is within the
noise. The histories were small enough for the version cache, and the rebalanced run's files were saved after the rebalancing.

**Profile.** The work now scales: at 15 saves/s a machine, the node's process takes 14 to 15% of a core in sites of 3, 14 to 15% in
sites of 12, and 15% in sites of 32. What does not scale is the busiest machine.

| at 15 saves/s a machine | 3 | 12 | 32 |
|---|---|---|---|
| bytes sent, busiest / mean machine | 1.2 to 1.6 | 1.8 to 2.3 | 3.2 |
| machine busy, mean / busiest | 50 / 56% | 52 / 86% | 55 / 86% |

Reads of one popular large file all go to its holder, and about 70% of a machine's busy time is outside the node's process, in the
kernel and the tunnel. A machine that serves 1/32 of the operations sets their p99. If bytes are the limit, the roofline with one holder for each
file is the inverse of that skew: 1.4 / 3.2 = 44%. So catalog placement, the suspected cause, was the smaller one.
That conclusion and the comparison of the sizes were wrong; see the next section.

**Tried against it.** Sending requests to any node spreads the replies and uses every node's cache, but most reads are of old
versions that are then forwarded, which doubles their bytes. It was worse at every size; at 32 the p99 of saves was 153 ms at 4 saves/s a machine.

**One depot** on 32 machines a site: p99 112 / 10 ms at 356 saves/s, 125 / 11 at 539, and 163 / 18 at 711. The ceiling rose from about
400, where the p99 was already 135 to 148 ms.

## The same goal, second attempt

**The benchmark compared different workloads.** The generators had 500, 1,000 and 1,500 versions for sites of 3, 12 and 32. Only the last history has a
file above 1 MB. Its saves are 0.45% of all and mostly over their limit, which takes about half of the 1% that may be. With 1,500 versions everywhere, sites of 3 sustain about 16 saves/s
a machine instead of 20. That is a correction of the benchmark, and no gain of the product. The generators now have two cores, and their
machines are others, so the two tables do not compare.

**Bytes were not the cause.** A regression over the 96 machines of the earlier run gives a busy time of 45% + 0.32 for each MB/s + 0.064 for each
commit/s. That is 4 points for the busiest sender and 25 for the busiest replica, with a residual of 9. In a new run, packets explained it: 0.25 ms each,
and nothing for bytes. A profile of 96 nodes on one machine is flat: 27% is in switching and waking threads, and ranking holders, which grows with the site, is 1%.

**Built:** [read routes](../decisions/read-routes.md). `b9b787d` with `restarts_bbr = false`, 15 s a step after one of warm-up. Cells are as above, with the p99 of a save's latency / limit.

| saves/s for each machine | 10 | 12 | 14 | 16 |
|---|---|---|---|---|
| 3 machines a site; three clusters merged | 118 / 14, 0.91 | 119 / 15, 0.89 | 123 / 16, 0.94 | 126 / 15, 0.95 |
| 12 | 119 / 17, 0.91 | 125 / 19, 0.96 | 133 / 19, 1.01 | 131 / 20, 0.99 |
| 32 | 131 / 22, 0.99 | 131 / 21, 0.99 * | 139 / 23, 1.05 | 145 / 26, 1.10 |
| 32, reads at the owner | 131 / 15, 0.99 | 145 / 19, 1.09 * | 159 / 26, 1.22 | |
| 32, with BBR restarts; two runs, 12 s a step | 136 / 23, 1.03 | 137 / 22, 1.05; 141 / 25, 1.07 * | 151 / 24, 1.14; 155 / 26, 1.18 | 169 / 31, 1.29 * |
| the same, reads at the owner | 146 / 21, 1.10 | 156 / 24, 1.18 | 164 / 27, 1.25 | |

The four smaller clusters ran at once on the same generators, which so had two thirds of their load with 32. On other machines and an earlier build, three sites of 3 had
1.27, 1.02 and 1.31 at 18.

**The goal is still missed**: 12 and 32 machines keep at most 75%, and 32 keep at most 63% without the routes. Twelve are within the noise of it.

**Roofline.** In a site of 3, one commit in three is local, and replies carry the acknowledgements. At 14 saves/s a machine handles 1,190 packets a second there, 1,490 in a
site of 12 and 1,600 in one of 32 (1,480 without routes), and is 43, 44 and 50% busy. With a perfect balance that allows about 85%. The rest is the worst
machine: the busiest of 96 was at 72%, and the host took up to 19% of a machine's time. Saves cannot leave their owner.

**Tried without a gain.**

- `site rebalance`, which spreads the catalog replicas: 164 / 31 ms at 14 against 151 / 24 before it, and 159 / 29 against 162 / 29 with the first routes.
- Socket buffers of 4 MiB, and Cubic on the LAN. A bare connection needed 24 to 34 ms for 1.5 MB between two machines and mostly 9 to 19 between two others, whatever the settings.
- Restarting BBR between sites, which was a loss (`transport.md`).

**Not built:** committing to two replicas and giving the third a batch. It saves a third of the commits, but gives up the fastest two of three.

## 104 nodes a site, and 8 sites

| 500 saves/s and 25,000 reads/s | save p99, ms | read p99, ms |
|---|---|---|
| 3 sites of 104 nodes, each on a core of an 8-core machine; the second of two steps | 125 | 19 |
| 8 sites of three 8-core machines; two steps | 155, 131 | 40, 29 |

In the 8 sites, six together had a p99 of 123 and 121 ms, and the other two 211 and 169; the cause was not known then. In both clusters saves over 100 KB and
reads over 1 MB are over their limits, by up to 2.6 times in the first and 6.7 in the second: a machine's tunnel moves 55 to 200 MB/s, and the limit assumes 500.

The large cluster's first step was kept only for each generator: 108 to 148 ms for saves, and 9 to 24 ms for reads.

Both clusters then had power losses, a paused machine, a partition and an erased machine under a recorded load. The audits of 11,378
and 14,627 acknowledged saves found no violation. Three requests to the large cluster had no reply within 10 s; it had a paused machine.

### 8 sites again

The guess was that something grows with the number of sites. But the earlier results by generator show single generators that were slow, for reads as much as for saves: one had
334 / 128 ms while the two others of its site had 119 / 24 and 120 / 20. Reads stay inside a site, so the fan-out does not explain that. One busy machine
could not reproduce it: 24 nodes at these rates overloaded it.

On 24 four-core machines with 24 generators, a node's process takes 0.55 cores, and TCP has no timeouts. The median save takes 93 ms, as with three sites. What varies is the
machine. Its host withholds between 0.01 and 1.2 cores, and it sends 12 to 60 MB/s, where a bare connection moves 60 to 135. That fits the slow
generators, but the earlier machines are gone, so it is not proved for them.

| p99 of saves / reads in ms, two steps of 15 s | reads at the owner | with read routes |
|---|---|---|
| all 24 generators | 135 / 31, 124 / 18 | 125 / 19, 113 / 14 |
| with BBR restarts; 22 generators, since the results of two were lost | 114 / 16, 123 / 19 | 118 / 16, 113 / 14 |
| the same again | 123 / 17, 119 / 16 | 114 / 17, 110 / 12 |

Leaving those two out of the first row lowers it by at most 3 ms. With the routes, all six steps are inside the limits, and the second steps gain about 10 ms. Saves and reads over 1 MB
still miss their own limits, by 1.25 to 2.6 times: the transfer alone takes 10 to 30 ms.

## Idle nodes

An idle node woke about 40 times a second, for store maintenance, anti-entropy and the follower. After 20 s without a change, these loops
now pause 15 ms for each peer, up to 1 s, which leaves small clusters as they were. At 104 nodes a site, a node takes 0.46% of a core (0.65%
on the worst machine), down from 0.8% on other machines. The price is that an idle node finds a missed save about three to five times later.

It sends 28 KB/s, of which 26 are the padding that warms one connection every 20 s and ends after about an hour.

## Rebuilding a site over one link

Two sites of three 8-core machines, 292,000 versions: 350 MB of content and 181 MB of metadata.

| | complete after | WAN | Mbit/s |
|---|---|---|---|
| repair one step at a time | 51 s | 514 MB | 81 |
| unthrottled on a node without requests for 2 s (`bdfe1de`) | 27, 27 s | 501, 506 MB | 148, 149 |

With one step at a time, a node inserted 2,400 contents a second, of 1.2 KB each. The goal of 160 Mbit/s is missed: the first 2 s move
little, and from 2 to 24 s the rate is 165. The catalog crosses the link once for each replica, and shares it with the content, so the
site is ready only at the end. A site that serves requests meanwhile is throttled as before.

## Membership traffic, and a dead node

`membership-traffic --nodes-per-site 4 --versions 50000`, on a busy machine: removal and addition moved 1.07/N and 1.09/N of the site, 16.5 and
16.8 MB. All nodes together sent 1.6 and 1.5 MB over the WAN, of which the idle rate explains 0.2 and 0.5. The rest should be layouts, votes and
the audit's digests; it was not broken down.

`dead-node --nodes-per-site 4 --versions 30000`, all 12 nodes on one idle 8-core machine: no operation failed, and the removal took 6 s. The p99
rose 2.4 times, to 34 ms for saves and 11 ms for reads, inside the limits.
