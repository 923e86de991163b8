# Saves beside a slow node

## Problem

At [full size](../measurements/where-the-time-goes.md) the p99 of a save's wait / limit was 4.2, and 5.5 to 10.6 in the periods with a fault. This entry analyses the 2,800 traced saves of that run.
The table has the p99 of its 2,360 edits, over all periods, if one activity took no time:

| without | nothing | calls in the site | jobs | job queue | connections | WAN | client alone |
|---|--:|--:|--:|--:|--:|--:|--:|
| p99 | 8.0 | **4.4** | 6.4 | 6.5 | 7.0 | 7.1 | 7.9 |

Most of the 70 slowest had one of three causes.

| cause | evidence |
|---|---|
| The owner is slow, but answers pings. | 43 of the 70 spent over 40% of their time in `StoreContent`, 25 of them at two nodes. One had a stalled disk: inserts of 12 kB waited 3.7 s for their sync, and jobs held all four slots while they waited for writes. The other had lost its cores. Several clients sent the save to a second node, which asked the same owner. |
| The term of the local receipt has ended. | The worst and the fifth worst, at 37 and 31 times their limits. An audit after a handoff had ended the term. Each replica of the other site refused the commit, its holder repeated that for a second, and the origin then tried the next two holders, of which the last fetched a snapshot. Only then did it renew the receipt. |
| A change of several files has serial rounds with all of its holders. | Those of under 4 MB had a median of 1.8 to 3.2, against 1.15 for one file. The client made a handshake with each owner. The origin then checked the locks, confirmed the receipts, and exported the deltas for each site, in turn. |

The catalog's commits and the lock check already take the first quorum, and the two other sites race. Those were rarely the longest wait: their p99s were 152 and 60 ms.

## A hedged request to the fallback holder

A [transfer of jobs](job-transfer.md) could replace this, but is not applied.

The first fallback holder has a [spare copy](spare-copies.md) of the base. If the owner has not answered in 60 ms plus 14 ns for each byte of the change, the origin sends it the same request, and takes the first receipt.
That applies only to a content that has at most 4 MiB together with its parent.
The protocol already allowed two holders at once after a suspicion, so no invariant changes.

| `StoreContent` in that run, ms | p50 | p90 | p95 | p99 | the delay |
|---|--:|--:|--:|--:|--:|
| under 128 kB | 3 | 16 | 30 | 347 | 60 |
| to 2 MB | 7 | 31 | 39 | 140 | 60 to 90 |
| 15 to 35 MB, token deltas | 30 | 120 | 378 | 2,666 | 270 to 550 |
| above 60 MB | 128 | 697 | 1,040 | 2,470 | 900 to 1,600 |

A hedged request adds load: it promotes the chain and rebuilds from a cold base, both holders send to the other sites, and the handoff makes the owner rebuild each link. So:

- A node pays for one request that loses with 32 uploads, and saves up for 16. One that wins is refunded twice. Under uniform overload, where they lose, that bounds the added inserts to 3%. A node starts without credit.
- The fallback declines if any job waits in that queue, or if it lacks a base of 256 KiB or more.
- For 3 s after a win, that owner's delays are a quarter.

Three sites of three nodes on one machine, 80 ms apart, where each `fsync` of one node sleeps 2 s. Whole `save` commands in ms, alternately, at a load average of about 200; the new build is a development build.

| files of that owner | before | after | without the stall |
|---|---|---|---|
| five small edits, three runs | 2,140 to 4,121; 2,134 to 4,047; 2,128 to 3,995 | 156 to 187; 177 to 568; 148 to 213 | 110 to 780 |
| three edits of a PNG of 21 MB, one run, before the size limit | 2,604, 3,048, 3,633 | 1,702, 1,114, 1,067 | 450 to 810 |

### Large contents are not hedged

The first version had no size limit. The guess was that hedged requests lose under uniform overload, so that the budget bounds them. A full-size run showed otherwise. It was built without link-time optimization
by mistake, which doubled the user CPU time, so every node was overloaded. The table has the traced edits of one file in its first minute, and the mean time of their insert jobs at all sites, in ms.

| size | earlier run | not hedged | hedged | share hedged |
|---|--:|--:|--:|--:|
| under 2 MiB | 9 | 13 | 49 | 17 of 430 |
| 15 to 35 MB | 46 | 196 | 1,038 | 7 of 103 |
| above 35 MB | 284 | 1,126 | 8,047 | 8 of 81 |

The hedged saves above 35 MB took 44% of that size's job time. They were slow to begin with, so that is an upper bound of what hedging added, but a budget that counts requests does not bound it, and wins refill it.
So a large save waits for a slow owner, as before. To hedge it, the budget would have to count bytes, and the owner's insert would have to end.

### Alternatives

| option | why not |
|---|---|
| Suspect a slow owner, so that all requests avoid it | Its reads and the other sites' deliveries would move too, for a stall of a second. It needs a rule for the way back. |
| Send the fallback the owner's verified encoding, with a confirmation | It spares the rebuild, but helps only if the sync is what stalls. |
| Release a job's slot while it waits for the disk | More jobs would wait for the same disk, each with its memory. |
| More slots | The queues were full only at those two nodes. Their mean wait was 8 ms. |

## The other changes

| change | gain by itself |
|---|---|
| A replica's `TermEnded` is final at the other site, and the origin repeats its round at once. | In the traces, 6.5 to 8 s become the two WAN round trips that find it out. Not timed at full size. |
| A change of up to 32 contents confirms and exports them while its locks are checked, once for all sites. | Three serial rounds in the site become one. They took 5, 6 and 7 ms at the median, and 19, 24 and 27 at the p90. |
| The client stages up to 16 small files and 1 MiB in one request. | One handshake in place of the slowest of up to 12, for one more hop between nodes. |
| A new compressed file of 256 KiB to 2 MiB goes to the client's cache. | Its first edit was sent whole after a request for the signature, and all three sites converted it: 130 + 100 CPU ms at the nodes for a gzip file of 1.4 MB, against 30 + 10 for a later edit. Those were the worst saves of the standard load with `--trust-parents`. |
| A rewritten file of up to 4 MiB is encoded against the kept signature. | One serial request, which fetched the same signature. |
| A base is preloaded from 1 MiB on, not from 4. | The connection opens while that gzip file is encoded: 28 ms in a trace. |

## Cold bases

A save of the PNG of 21 MB costs its holder 200 to 270 CPU ms with a cached head, and 450 to 550 without; at depth 8 and a load average of 70, 830. A cold token chain tokenizes the snapshot (14% of that profile), folds the links (9%),
restores and hashes the base and then the target (13%), and copies, clears and faults in their buffers (over 30%). That is 60 ms on eight free cores. It starts with the client's hint, or with the lock, and the client encodes for about 120 ms meanwhile.
So the jobs of 0.3 to 1.3 s were that work on machines with one or two free cores, and in the earlier run also a hint whose steps ran as repair. The median `StoreContent` of a token delta took 36 ms.

## Not built

| idea | estimate |
|---|---|
| Two deflate decoders in one block, which synchronize by themselves | Decoding is a quarter of the client's time, and bound by latency. An entry takes about 21 instructions, so two lanes gain at most 1.5 times, and little beside a busy sibling: 8% of the client's time. |
| One window buffer for each thread of a scan | 20 of the FBX's 106 MB of page faults, about 5%. |
| More parallel steps in the client | Serial work in the encoder is under 15 of the FBX's 600 CPU ms. The scans take 270, the match 213 and the search for plain copies 75. |
| Search the site for an upload's id while its body arrives | A first version above 2 MiB waits for the slowest of 11 nodes: 27 ms at the median, 102 at the p90. Two hedged attempts of one client could then each discard its upload for the other's. |
| Hedge a batch of small files, or a delivery to another site | The files of a batch have different fallback holders. A delivery already races with the third site's, and its push went to the owner. |

## What stands in the way

The typical save of a compressed file at full size takes 76 ms to scan, 44 to match and send, 36 at its holder, 100 for the other site and both commits, and 17 to start and exit. The first two are the client's CPU time, on eight cores.
The confirmation after the commit must ask the holder, however slow it is.

A save that reaches its owner in the first 100 ms after a restart took 520 and 960 ms. The other sites still had that node as down, and had to connect to it (300 ms) and ask for its term (85); its catch-up then replaced a generation,
so the round was repeated. The node would have to send clients away until its warm-up has ended.

With default options, the [check for stale edits](stale-editor-buffers.md) of the first save after a sync costs more than any stage above.
