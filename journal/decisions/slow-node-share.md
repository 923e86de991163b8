# A slow node's share moves for a while

**Problem.** A node that has lost its cores, or whose disk stalls, answers pings, so it cost more than a dead one. On separate machines, disks stalled by themselves for 2 to 8 s, and every save of that owner waited for its sync.
The goal is a p99 of wait / limit of 1.5 beside one such node, and a uniform overload that is no worse.

## Decision

A node decides for itself that it is slow, and announces a period to all others. Its first fallback holders then act for it, as for a dead one.

| question | rule | why |
|---|---|---|
| When is a node slow? | Its four latest jobs and syncs of requests are together 400 ms overdue. Each is due after 50 ms plus 8 ns for each byte of its request. | Four operations take 150 ms to show a stall. One alone needs 450 ms, since it may only be costly. |
| | Or a timer is 40 ms late, and a parallel loop of 3 ms takes eight times as long as its fastest step predicts. | A change of 140 MB is not due for a second. |
| Who knows? | Every peer, by one message for each period. | At 12 nodes a site, two nodes of different sites may exchange no reply for a second. |
| When is it avoided? | At most a quarter of its site, rounded up, is slow or silent, and the key's first fallback holder is neither. | In an overload every node is slow, and moving work only adds some. |
| What moves? | Saves, deliveries, pushes, signatures, preloads and reads: the first two holders swap. Batches become single requests. `Deltastore-Slow` tells clients. | The owner stays second, so it still serves what nobody else can. |
| A fallback holder without the base? | It copies the missing stored links from the owner, as a returning owner does in the other direction. | The owner only copies bytes, and nothing crosses the WAN. |
| The way back? | The period is 2 s. Late operations or a failed probe renew it, the probe for a minute at most. A relapse within 4 s doubles it, up to 16 s. | A node without work is never late. |
| Handoff and repair? | The acting holder defers a handoff for 15 s ([at first without a bound](../bugs/storage/slow-owner-defers-handoff.md)). The owner repairs on one thread. Parity and spare copies ignore slowness. | See the first wrong guess. |

## Measured

`standard-load --multiple 0.5 --duration-s 40` on 16 cores, with development builds, on a machine whose other cores had a load above 100. The fault lasts from the 8th to the 38th second.
Each cell has the p50, the p90 and the mean of the slowest 5% of wait / limit, over the whole run. A run has about 300 saves, 90 syncs and 1,700 reads of the farm. **Each row is one run**, and no command failed.
The replaying generator had the earlier client, so its requests, three quarters of the saves and all of the farm's reads, still went to the slow node first.

| fault, seed | code | saves | syncs | farm | nodes' CPU ms/MB |
|---|---|---|---|---|--:|
| `stall`, 1 | before | 2.5, 19.3, 58.1 | 3.1, 10.4, 20.7 | 0.4, 3.7, 34.2 | 29.9 |
| | moved share | 1.0, 2.3, 9.9 | 1.2, 3.9, 5.0 | 0.1, 1.7, 10.4 | 26.3 |
| `stall`, 2 | before | 0.8, 2.3, 9.3 | 0.8, 1.7, 2.7 | 0.1, 0.5, 4.0 | 19.2 |
| | final | 0.9, 1.8, 4.7 | 1.0, 2.9, 4.4 | 0.1, 0.9, 4.5 | 24.9 |
| `slow`, 1 | before | 0.9, 1.8, 4.3 | 0.9, 2.0, 4.0 | 0.1, 0.8, 3.3 | 20.4 |
| | moved share, without the header | 1.0, 2.3, 9.1 | 1.1, 3.1, 6.5 | 0.1, 1.5, 7.8 | 21.7 |
| | final | 0.9, 1.6, 3.9 | 0.9, 2.3, 4.3 | 0.1, 0.8, 3.2 | 22.9 |
| `slow`, 2 | before | 0.8, 1.3, 2.3 | 0.6, 1.2, 1.9 | 0.1, 0.3, 1.8 | 17.2 |
| | final | 0.8, 1.2, 2.2 | 0.6, 1.4, 2.5 | 0.1, 0.4, 1.6 | 18.1 |
| none, 1 | before | 0.8, 1.4, 2.7 | 0.7, 1.7, 3.9 | 0.1, 0.5, 2.3 | 19.5 |
| | final; the generator stalled for 2 s | 0.8, 1.8, 10.5 | 0.9, 2.3, 3.8 | 0.1, 0.6, 2.2 | 17.9 |

*Moved share* lacks the probe and the single thread of repair, which were added together. The first row was probably disturbed by other load.

**The goal is missed.** Beside a stalled disk, the slowest saves take a half to a sixth of the time, but syncs were better in one pair of runs and worse in the other. Beside a starved node there is no gain beyond the noise.
While a share is moved, the nodes used between 12% less and 30% more CPU time for each MB.

**A uniform overload has no fair comparison.** At twice this load the final code had 1.6, 3.9 and 36.5 for saves, and a release build of the earlier code 1.2, 4.1 and 36.9; the slowest 5% are the generator's lag. Both runs of the earlier development build ran out of memory.

With `--fault slow`, the node announced itself at the fault's start and renewed its period every 1.5 s until the end, without a gap. The eight healthy nodes announced four periods of 2 s in those 40 s, and two in a run without a fault.
During the preload, which saturates the cores, all nine were slow.

## Wrong guesses

- **That moving the requests relieves a starved node.** The first version was worse than none. The owner repaired each moved content at once, with a full rebuild on 16 threads that shared half a core with its async threads.
  A commit at that node took 67 ms at the median, against 16 before the change and 4 with one thread of repair.
- **That late jobs are enough of a signal.** The slowest save of that run still went to the starved owner, 12 s into the fault. Hence the probe.

## Options that were not built

| option | why not |
|---|---|
| Each reply carries the figure, and callers compare the owner's with the fallback holder's | A node whose work has moved reports no lateness, so the comparison undoes itself. |
| Background jobs count as late | A node that is rebuilt or added would be slow for hours. Their syncs count only while it is avoided. |
| No repair while slow | Repair must always end. |
| Clients store the slow nodes | A period is far shorter than the time between an artist's commands. |

## What stands in the way

- Requests that have reached the node before its announcement wait for it. So does the first request of a new process, which knows no slow node.
- The handoff rebuilds every link of a promoted chain at the owner, as invariant 1 demands, also after a false alarm.
- A process that is stopped most of the time, and has all its cores in between, passes the probe. Only its late operations reveal it.
- A node whose own rebuild makes its requests late rebuilds on one thread meanwhile.
- The simulation has no threads, so only real runs cover the probe.
