# A busy depot with a slow replica

## Problem

The first run at [full size](../measurements/where-the-time-goes.md), 500 saves a second in one depot, collapsed after 6 s: polls took 18 s, and locks failed. At a quarter of that
load, and on one machine, nothing of the kind had shown. Other tenants had taken 4.6 of the 8 cores of the log's leader. That was only the trigger. Each loop below made a node that was behind do more work.

| loop | evidence | rule now |
|---|---|---|
| Each release of a lock listed all unnumbered changes at nine replicas, and read each from the log. | 35% of the replicas' CPU samples | It names its locks, and a voter looks up only those. |
| A poll needed two replicas in the same state. In a busy depot they never are, so each poll reconciled both ways, in 8 serial calls. | 16 of 26 ms in a typical poll; 8 s under load | The replicas compare their last changes. Concurrent reconciliations share a run. |
| A reader of a number that its replica had not applied sent the leader a command that lists the backlog. A build farm sends one for each change. | 8% of the CPU samples after the first fix | A node has one such command in flight for a depot, and later readers share the next. |
| A proposal above 4 KiB was named by its digest, and each voter fetched it under a lock: a WAN round trip for each of 32 overlapping rounds. That kept the proposals large. | votes took 1.5 to 2.2 s at replicas whose commits took 2 ms | A round also brings its last entries. |

## Comparing recent changes

A summary is a count and a sum of digests. A replica's reply now has its last 256 change ids. The pinned replica applies those that it lacks, and subtracts its own recent changes that are not among them,
newest first, until the counts agree. If the digests then agree too, it has proved the exact difference. It pins the first state that includes both replicas, and the other replica applies the difference, which is often empty.
Anything else, such as a restamp, a new branch or a longer lag, leads to the old reconciliation.

| option | why not |
|---|---|
| Compare only the polled paths | It does nothing for a workspace of a whole branch, which has all the saves. |
| Search one replica's recent summaries for the other's | It needs no ids, but a common prefix becomes rare once the jitter exceeds the time between commits. |
| Pin the changes that two of three replies have | No replica need have had that state, and a feed needs a position in one log. |

## Measured

Three sites of three nodes on one machine, 80 ms apart, with 500 small saves a second, 27 followers of the changes, and 45 polls a second. A script stops each node for 10 to 80% of the time, in random pauses of 2 to 16 ms on average.
Each row is one run of 15 or 20 s on a busy machine, so only the large differences mean anything.

| build | replayed locks, p99 | failed requests | a vote at the least stopped remote replica |
|---|--:|--:|--:|
| the first two rules, without the stops | 0.25 s | 0 | |
| the first two rules | 37 s | 1,394 | |
| and the third, with learners that wake together | 21 s; 9.0 s | 71; 0 | 1,823 ms |
| and the fourth | 5.8 s | 0 | 68 ms |

The last row's p99 is that of the site whose three nodes were stopped for 30, 50 and 80% of the time. The leader's mean for a command fell from 2,193 to 291 ms.
At full size the first two rules gave a median lock of 7.5 s, and all four 0.43 s. The other changes were not timed by themselves: a quorum read asks its third replica after twice the round trip,
a replica answers a known number alone, and a voter does not look up the changes that it has already accepted.

## Wrong guesses

- I took the listing of the backlog for the whole cause, since it led the profile. The loop that mattered most used no CPU time, and showed only once every call of every node was timed.
- Small files alone did not reproduce it. It took slow replicas, and a limit on the WAN, which turns on the 4 KiB bound.
- A changed scenario passed although I had removed the code that it guards: its second restamp hid the first. It now lists all depots, which always reconciles, and fails without that code.

## What remains

All three were [addressed later](read-round-trips.md), except for the fetch of a proposal.

- A feed's cursor names one replica, so its polls wait for that replica even when it is slow. It has an alternative only if the difference was empty.
- A replica fetches changes and proposals from its neighbours in a fixed order, so a slow one that still answers delays the other two.
- A client probes a node after 10 ms of silence. On a LAN of 6 ms, a site got 460,000 probes for 760,000 other requests.
