# Read routes: serving popular files from other nodes' caches

**Problem.** One node of a site holds all versions of a file, and gets all their reads. At 32 machines a site the busiest machine was
86% busy when the mean one was 55%. With a Zipf exponent of 0.8, a node's share of the requests has a standard deviation of about
a third there, and the catalog replicas of 16 depots add to that.

## Options

- **Requests to any node.** Measured earlier, and worse at every size: each node caches every version, so most reads are forwarded.
- **A second stored copy of popular lineages.** It needs an insert for each version and serving node, and eviction by handoff. Not built.
- **Owners chosen by load**, like `site rebalance`. It moves saves too, but copies whole histories, and cannot divide one file. Not built.
- **A hint in the owner's reply.** A client that reads a few files a second rarely reads the same one twice. Not built.
- **Routes that a planner publishes.** Chosen. A new client gets them with its layout. A content's hash selects one node of its
  key's route, so a version is sent to one cache, once. They change no stored state.

Only *repeated* reads count as movable: each node keeps the ids of what half of its part cache would hold. A routed read that misses
costs the owner as much as before, so a history that is larger than the cache, and read evenly, stays with its owner.

A route names a file, because the hash of a path would let any token test whether that path is being read. A token gets only the
routes of files that it may read.

## What the planner balances

1. **Counts of work**, with a fixed cost for each kind. It was run only on one machine. The separate machines differ in speed by up
   to twice, which counts do not show.
2. **CPU time**, with the counts to estimate what a move changes. At 32 machines a site and 14 saves/s for each, the standard deviation
   of the machines' busy time fell from 11.8 to 7.4 points, and the mean rose from 45 to 48%. **The p99 did not improve**: 162 / 29 ms
   for saves / reads, against 151 / 24. Sending bytes takes little of a node's CPU time, so nodes with large files seemed fast and got
   more of them: the busiest sent 18 MB/s instead of 13.
3. **CPU time and bytes**, whichever is nearer to its limit. This is the product. At that rate the standard deviation fell from 10.1 to 6.8 points,
   the busiest machine sent 8.2 MB/s instead of 13.9, and the p99 fell from 159 / 26 to 139 / 23 ms. The other figures are in `../measurements/large-sites.md`.

**The price** is about 8% more packets and about 2 points of mean busy time. Below saturation reads are slower: at 10 saves/s a machine their p99 was
22 ms instead of 15, and that of reads over 1 MB 2.6 times the limit instead of 1.3. Saves reach their limit first, so the routes stay on.

The routes have to settle and to fill the caches, so the first step of a run is worse than the second: 139 / 29 against 131 / 22 ms.

**Not solved.** All reads of one version of up to 4 MiB go to one node. Saves stay with the owner. Clients that ignore the routes gain
only from the others that follow them.

## A node with CPU time but no metered work

The test of the client library got no route in a full test run, and then in 11 of 12 runs that shared their cores. The planner divides a node's
cost by its CPU time. The second node had no reads but did use CPU time, probably for the test's polls of `/metrics`, so its speed came out near
zero and no share fitted it. A scrub would do the same. The speed is now at least 0.5 (`269939d`), and six such runs passed.

The same commit gave the test 32 versions instead of 8, so that each share has a content; the two changes were not tried apart. The planner still assumes
that a key's shares are equal, which is false for a file with few popular versions. The figures from separate machines precede this bound.

## Real-size files: removed

The routes were tuned on files of 31 KB. This run used 28 files of 11 to 49 MB (four copies of seven real ones, three versions each),
read whole with Zipf popularity through the client library: `deltastore-bench --routing client run corpus --rates 0:8,0:9,0:16,0:22
--duration-s 11` at "Split Node into components that own their state". The site had six separate machines of two cores, each capped at
1 Gbit/s, so that an owner's link saturates, which is the case that routes are for. The other client has
`experiments/read-routes/ignore-routes.patch`. Three seeds, alternately; the first step was a warm-up. The planner did publish routes.

| reads/s | p50 with routes, s | p50 without | p90 with routes | p90 without |
|---|---|---|---|---|
| 9 | 0.55, 0.53, 0.54 | 0.50, 0.33, 0.48 | 1.6, 1.7, 1.8 | 1.8, 1.0, 0.9 |
| 16 | 2.7, 3.2, 4.5 | 0.93, 0.56, 1.5 | 9.3, 11.3, 11.1 | 4.8, 2.2, 7.3 |
| 22, saturated | 5.7, 6.7, 3.4 | 1.9, 3.5, 3.9 | 14.5, 18.1, 9.4 | 10.8, 12.3, 12.1 |

Each run places its files anew, the machines differ in speed, and their traffic is tunneled, so single pairs are noisy. The routes lose
8 of 9 at the median. The likely cause is that a part cache holds only five such versions, so a routed read mostly misses and takes two links.
The client already spreads the ranges of a download that its owner delays.

**The routes are removed**, with their planner, meter and endpoint. The price is their gain for small files at 32 machines a site: a save p99
of 139 ms instead of 159 near saturation.
