# The save path: who coordinates, and what a round trip buys

**Problem.** A save must take one WAN round trip, survive the loss of its holder in mid-request, and stay
one piece of code for uploads, copies, deletions and 100,000-file changes.

**The receiving node coordinates, not the holder.** Forwarding the request to the holder saves one LAN
hop, but the holder's death then always means 504, and a multi-file change needs a coordinator apart from
its holders anyway. The client library sends to the holder, so there the hop costs nothing.

**Messages, not streams.** A payload up to 4 MiB travels in the request. A larger one stays where it is and
is pulled in 1 MiB chunks, 16 in flight. That gives flow control, bounded memory and resumption with a
network interface of one method, which is what made the simulation small. The price was that upload,
encoding and WAN transfer of a large file ran one after another: a 2 GB incompressible first version took
173 s over a 200 Mbit/s link whose floor is 80 s. [streaming-saves.md](streaming-saves.md) overlaps them, still
with messages.

**One generation for each node**, not for each partition. It is replaced whenever any partition's would be,
so it is at least as strict, and a vote's reply refreshes it for all partitions. A vote reports its
generation instead of being sent one, so a replica needs no second code path.

**Roofline of a small save on separate machines.** Measured there: WAN 82 ms, LAN 3.4 ms, `fdatasync` of an
append 2.4 ms (1.0 ms when overwriting). The path has one WAN round trip, three LAN round trips (client, and
a commit at each site) and four syncs in sequence: 101.6 ms. The product takes 104.5 to 105.5 ms at the
median. So the goal of one round trip plus 20 ms is below the roofline of these machines.

- Wrong guess: that the two refreshes of generations, one at each site, cost two more LAN round trips at
  5 saves/s. Carrying generations on the follower's polls moved the median from 105.5 to 105.0 ms, within
  the noise. It stays because it removes two calls from each save on an idle node.
- Zeros ahead of the log's end came later (`storage-log.md`). They lower this roofline to 96 ms.

Measured again at 5 saves/s, the serial steps of a 1 KB save are:

| step | cost | why it cannot overlap the next |
|---|---|---|
| client to holder and back | a LAN round trip | |
| local insert and sync | a sync | the remote commits on receipt, and a record needs its content synced at two sites |
| WAN | 80 to 83 ms | |
| remote insert and sync | a sync | the same rule |
| remote commit | a LAN round trip and a sync | the origin may commit only once it knows that the second copy exists |
| local commit, beside the holder's confirmation | a LAN round trip and a sync | |

The parent's lookup and the generations are cached or local. No step could be removed under the invariants, and none
was. The median was 94 to 102 ms, depending on the hosts' other tenants, and the p99 of deltas under 100 KB 102 to 109 ms
in a quiet period and 107 to 140 ms in a noisy one. A 100 KB incompressible save took 100 to 112 ms, of which 4 ms are
the link's.

With one node a site on one machine, behind `emulate_wan.py` (80 ms, MTU 1,500), there are no LAN hops. Three 30 s steps
at `1592991` had medians of 88, 90 and 92 ms and p99s of 96, 104 and 100 ms. With 1% loss, p90 was 93, 96 and 97 ms and p99 98,
168 and 101 ms. The load average rose from 9 to 39 meanwhile; whether that explains the drift was not checked.

**Failure detection without heartbeats.** With 100 nodes a site, heartbeats fast enough to notice a pause
in 50 ms would be 2,000 messages a second for each idle node. A peer is instead probed only while a call to
it is slow. The first version moved to the fallback holder after the same 40 ms for every size; on a starved
machine a false suspicion then stored a 1.18 GB snapshot beside a healthy owner. The wait now grows with the
content, by 1 ms for each 100 KiB.
