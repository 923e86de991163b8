# The round trips of a poll and a sync, and reads beside a slow node

## Problem

At [full size](../measurements/where-the-time-goes.md) the median sync took 1.4 times its limit, and the slowest spent 343 of 531 ms on other nodes. The traces showed why: a poll was three to five
rounds in series (the number, its confirmation, the snapshots, a fetch, a copy back), and each could wait for the one replica that its cursor named. Clients sent 460,000 probes for 760,000 requests.

## Method

`experiments/read-round-trips/measure.py`: six nodes with HTTPS behind loopback relays with a round trip of 20 ms, since this kernel has no `netem`. The depot takes 150 saves a second, and six users run 48 syncs of each kind.
A slow node is stopped for 100 ms of every 120. These are development builds on a machine with a load of 120 to 220, which adds 30 to 100 ms, so **only differences above a round trip mean anything, and no p99 was measured.**

| serial round trips, from traces | before | after | least with a new TLS connection and a quorum |
|---|--:|--:|--:|
| poll in a busy depot | 5 to 8 | 4 | 4 |
| and an edit of up to 256 KiB | + 2 | + 2 | + 1 |
| and an edit of up to 2 MiB | + 3 to 4 | + 2 | + 1 |
| and a larger one | + 3 to 4 | + 3 | + 3 |

Old and new ran at the same time, four times. Cells are ms, with the range of the runs. The script lost the first two periods of one new run; its third period is included, and was slower than the old build's medians.

| | poll | 30 KB | 1 MB | 4 MB | probes in 192 syncs |
|---|---|---|---|---|---|
| median, old | 157 to 198 | 219 to 267 | 263 to 341 | 298 to 446 | 334 to 336 |
| new | 124 to 176 | 176 to 251 | 200 to 309 | 261 to 398 | 15 to 51 |
| p90 with a slow replica, old | 725 to 1,049 | 969 to 1,639 | 830 to 1,532 | 1,007 to 1,273 | 435 to 480 |
| new | 293 to 421 | 353 to 554 | 372 to 602 | 434 to 580 | 89 to 127 |
| p90 with a slow owner, old | 179 to 375 | 278 to 391 | 427 to 576 | 518 to 779 | 340 to 362 |
| new | 149 to 342 | 221 to 434 | 228 to 500 | 324 to 726 | 13 to 65 |

Without a slow node, 8 to 23% of the polls were hedged on that machine.

## The changes

One run of each build, one after the other, as the median and then the p90 with a slow replica. The changes of one row were not timed apart; each has a test that counts its calls or holds back the slow node's.

| build | poll | 1 MB | 4 MB | probes |
|---|---|---|---|--:|
| old | 174; 776 | 286; 913 | 379; 859 | 335 |
| one round, and cursors of two replicas | 133; 476 | 259; 794 | 327; 760 | 333 |
| and the probe delay, the race of handshakes, the open connection for 2 MiB, and the nodes' hedges | 135; 468 | 204; 749 | 313; 724 | 1 |
| and hedged polls, announced downloads and a correct first estimate: the table above | 124 to 176; 293 to 421 | 200 to 309; 372 to 602 | 261 to 398; 434 to 580 | 15 to 51 |

**One round.** Each snapshot brings the depot's last number, read before its position, so the pinned state includes the highest. The inherited pattern files are one request to all replicas in place of six to a random one.
The other replica must apply only those extra changes that touch the feed's prefix: the rest is not shown, so invariant 6 does not need it on a quorum.

**Cursors of two replicas.** Any two of three include one of them, so a poll pins whichever answers first, at no further call. The second's position is that of its snapshot, which may be older than what the client has seen.
[That was rejected before](sync-requests.md), since an older position survives a loss. So the cursor also has the sequence at which that replica held all of it, and expires if that is gone.

**Probes** wait for 10 ms and three round trips. The estimate was the shortest reply ever, which never rose. Now probes and layout requests move it both ways, and other replies only lower it. A paused node is found three round trips later.

**The race of handshakes.** A process's first request to a node waits that long for TLS, and then also connects to the next node. Only the winner gets the request, so no work is doubled.

**Hedges have a budget at the nodes:** a twentieth of their calls within the site, and 50 calls a second. A short process cannot keep one, so its second poll carries `Prefer: hedge`, and a node without budget replies 204.
A second attempt at a spare copy only copies a stored representation of one chunk. Fetches of changes and log entries, and lookups, ask the next replica.

**Announced downloads.** A poll with up to eight files sends their versions and parents to the owners, which arrives during the client's handshakes. Otherwise an owner that had not taken the save asked a replica.

**Recent paths.** A feed scanned every version that its replica had applied since the last poll. `studio-day` hides that, because its 6,000 clients are 32 workspaces on each machine, which poll every few seconds.
A real client has 30,000 versions to skip. That took two requests and 50 to 93 ms, and now takes one and 8 to 16 ms, with up to 16 MiB of paths in memory. Those were one change, so separate changes may cost more.

## Not built

| option | why not |
|---|---|
| TLS resumption with early data, or TCP Fast Open | rustls cannot store a session for another process, and Fast Open needs a setting of each server's kernel. |
| Connecting to every owner during the poll | Twelve handshakes for each poll, of which most have nothing to download. |
| Every delta through the poll's node | It saves one round trip, less a second transfer, and puts the bytes on the busiest nodes. |
| Remembering a slow replica for the next command | The cursor then flips twice, at two round trips each. |

## Wrong guesses

- The first build sent 1 probe in place of 335, which looked too good and was: its first sample included the handshakes, so the estimate was 55 ms for a link of 22. The hedges then came too late to help.
- I expected the race to avoid a slow node. One that runs for a moment wins it, and stops again before the request. The hedged poll made the difference.

## What stands in the way

A run at full size had the third of those builds, but was overloaded by a slow build, so its waits are not comparable. Of its 11,764 polls at two sites:

- **16% pinned another node than their own, against 3% before**, at two more round trips. A race or a suspicion moves a poll to the replica that its cursor does not name, and the next one back. Naming all three needs a position of the replica that was not awaited.
- **11% waited for a second replica to apply the highest number**, 1.4% for over 100 ms. The lower number would be correct, but a sync right after a save could then show an older one.
- 23% took over 2 ms to compare or fetch recent changes, and 2% fell back to a reconciliation, with a median of 70 to 80 ms.
- A layout older than a minute is refreshed over a second connection, so a real client's poll costs two handshakes.
- **Compressed files are unchanged.** One step took 333 to 354 CPU ms for the FBX, 166 for the zip and 152 to 156 for the `.blend`, whose limits are 107, 114 and 72 ms. Their profiles are flat: the largest function has 18, 9 and 13%,
  and the kernel 40 to 80%, with 10,000 to 20,000 page faults. The standard load's ratios of 3 to 5 in the last runs without a fault fell into three seconds, beside saves and syncs of over 100 MB.
