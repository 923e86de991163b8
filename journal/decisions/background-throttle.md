# Throttling repair and handoff

**Problem.** `deltastore-bench membership` at 500 saves/s and 5,000 reads/s on 8 cores showed p99s of 2 to 4.5 s,
100 to 385 times the undisturbed ones, while a node was removed or added. Network priority was the only thing that
kept background work behind saves, and on one site's LAN it does nothing. Eight fetch lanes and four handoffs on every
node competed for the processor on equal terms with requests.

**Changed**, both at once, so their gains were not measured apart:

- Background inserts and verifications of small contents run one at a time on a node, and pause for as long as they ran
  while saves arrive.
- A background batch no longer marks its small contents as arriving. A save of a child waited for the whole batch of
  up to 1,024; now the content may be fetched twice.

**Measured** with `membership --nodes-per-site 4 --versions 20000 --rates 200:2000` on an 8-core machine, tmpfs, one run
each. That is a fifth of the history and 40% of the load of the run above.

| p99 over the undisturbed one, save / read | before | after |
|---|---|---|
| remove | 2.4 / 4.2, in 2.1 s | 1.5 / 2.3, in 3.3 s |
| add | 5.5 / 11.0, in 2.3 s | 2.2 / 1.6, in 5.9 s |

It is still above the goal of 1.5. The sender's encoding, the catalog's catch-up and the scrubber do not go through this
throttle. A lower scheduling priority for all background threads would cover them, but they share the stores' locks with
requests, and I did not try it.

## Short steps for all background work

On an idle 32-core machine there are spare cores, and yet scrub doubled the p99 of reads. The median rose
by a quarter, the p90 went from 1.6 to 3.7 ms, and later runs showed the generator's own lag rising too, though it
shares no lock with the nodes. So I concluded that a waking thread is often queued behind a computing one,
and waits for its time slice. I did not trace the scheduler. The long computations were:

- a scrub step of 4 MiB, which bypasses the caches;
- the sender's export of up to 1,024 contents in one job, for up to 24 lanes at once;
- recompression, which looked only at saves, and so took a core on every node during a load of reads.

`SCHED_IDLE` would let requests preempt them. I rejected it on paper: these jobs take the stores' locks, and
on a machine with other work a preempted holder might not run for seconds. Instead, a step is now 256 KiB of
content, 64 KiB for the scrubber. Exports share the receiver's one-at-a-time lane, and reads count as activity.
A handoff also synced the store after each key, in the same queue as saves; now it syncs once a round.

All of this changed at once, and other changes made saves cheaper meanwhile. Idle machine, 500 : 5,000:

| p99 over the undisturbed one, save / read | before, one run | after |
|---|---|---|
| `scrub --versions 30000`, steps of 256 KiB | 1.53 / 2.36 | 1.12 / 1.10, 1.03 / 1.28, 1.32 / 1.54, 1.16 / 1.27 |
| the same, steps of 64 KiB | | 0.77 / 0.84, 1.09 / 1.06, 1.12 / 1.33 |
| `catch-up`, 100,000 missed saves | 1.81 / 1.79, in 25 s | 1.23 / 1.31, in 34 s |
| `catch-up`, 180,000 missed saves | | 1.29 / 1.40, 1.37 / 1.40, 1.22 / 1.38, in about 50 s |
| `membership --versions 40000`, remove | 1.34 / 1.32 | 1.31 / 1.15, 1.32 / 1.23, 1.35 / 1.28 |
| add | 1.16 / 1.08 | 1.09 / 0.95, 1.19 / 1.03, 1.26 / 1.11 |

Membership met its goal before, and gained nothing measurable: its earlier figure of 2 came from a busy machine.
Catch-up pays with a third more time. Its first seconds are still slow, with a save p99 of 37 to 130 ms, while
three nodes start on the same machine and copy the catalog. That copy is not throttled, because the site
serves nothing until it ends.

## Probes in a large site

With 102 nodes a site, three to a core, the audit after a start never finished. Each of a node's hundred long polls made it
ping that peer every 60 ms. The pings saturated the machines, so some replica was always suspected, and a pass over all logs
gave up on any suspected one. Probes now back off during a long call, background calls do not probe for 2.5 s, and a pass
skips only nodes that are down. The audit then finished within 46 s. The simulation has at most five nodes a site and no
processor time, so it could not have found this.

## Removing a dead node

**Problem.** `dead-node --nodes-per-site 4 --versions 30000` had a p99 of 2.4 times the undisturbed one. It runs 12 nodes and the
generator on 8 cores, which are half busy before the node dies.

**Profile.** The p99 by second and `perf record -a` on an idle 8-core machine showed two phases. Delaying the content's repair by 5 s
separated them.

| phase | p99 of saves, ms; 7 to 12 before | machine busy; about 55% before | work |
|---|---|---|---|
| the first 0.7 s | 21 to 56 for that second | up to 87% | Three joining replicas copy their partitions, in jobs of 8,192 changes, and catch-up and a pass of the audit can each do so. Every node of the site reads three logs from their start, in jobs of 16,384 versions. None of it was throttled. The top symbols were the hashing of ids, the memtable and `compute_rank`. |
| the next 3 to 6 s | 9 to 18 | 65 to 72% | Repair, on half a core at each receiver and each sender: encoding, zstd and BLAKE3. |

I had expected the client's failover and the reads from another site to be the cause. Between the two phases of the delayed runs,
with only those two at work, the p99 was back near its reference.

**Tried**, one run each on three such machines. The ratio is of saves / reads.

| variant | ratio | duration, s |
|---|---|---|
| before | 2.9 / 3.4, 1.9 / 1.7 | 5, 6 |
| the joiner applies 64 changes a step, in the repair's lane | 3.1 / 3.1 | 7 |
| and the pause is 3 times the work | 2.4 / 2.2 | 9 |
| and log scans are in steps | 2.2 / 2.8 | 12 |
| and the pause is 7 times the work | 1.7 / 2.0, 1.4 / 1.2 | 21, 14 |

No single change was enough. The sender's side of a copy was still unthrottled in all of these, and a fixed pause of 7 would have
crippled the rebuild of a site that gets a few requests a second.

**Chosen.** Every part of a copy or a scan is a step of about a millisecond, on both sides, in a duty cycle apart from the content's.
One large copy runs at a time. The pause follows the load: each request takes some time from one repair thread, up to 7 times the work, and
repair may use all worker threads but one. So a node with many cores or few requests repairs faster than before, and a small busy one slower.

Idle machine, 8 cores, alternately, `433b5e0` against `d4986ac`:

| | before | after |
|---|---|---|
| saves: p99 / reference | 1.86, 2.31, 1.89 | 1.37, 1.35, 1.46 |
| reads | 2.26, 2.54, 2.02 | 1.33, 1.42, 1.30 |
| p99 of the first second, saves; reads, ms | 17, 22, 18; 7.0, 8.0, 6.0 | 16, 23, 21; 2.8, 4.0, 3.2 |
| duration, s | 3.3, 3.6, 4.8 | 13.7, 12.1, 12.6 |

**What it costs, and what it does not show.** The removal takes three times as long here, and that is time with a copy less. The saves of the
first second are no faster: I attribute that to the kill and to four epochs, each of which repeats the rounds in flight, but did not
separate them. Part of the saves' better ratio is that this second is now a smaller share of the event. The benchmark also has no WAN
delay. With one, the dead node's share of the reads takes a round trip until its content is back, and no throttle changes that.

**A regression on the way.** I first charged 2 ms for a request, a few times its cost, and checked only `dead-node`, whose nodes are at the limit of
the pause. With four worker threads, a site that caught up then used three threads on each node: 80,000 missed saves took 6.5 s, at ratios of 2.1 / 3.3.
With 16 ms they took 16 s, at 1.4 / 1.7. The full `catch-up`, on 20 cores that others shared:

| | ratios | duration, s |
|---|---|---|
| `34318c2` | 1.34 / 1.60, 1.16 / 1.18 | 49, 46 |
| `a246c86` | 0.23 / 0.26 with a disturbed reference, 0.99 / 1.19, 1.77 / 2.10 at a load average of 29 | 44, 40, 46 |

These are too noisy to rank, and need an idle machine. With two worker threads on 10 shared cores and 2 ms, the same catch-up took 101 s.
