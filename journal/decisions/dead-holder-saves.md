# A save whose holder is down

**Replaced by [spare copies](spare-copies.md)**, because it narrowed promise 4. Commit 22cbb50d has it.

**Problem.** A site holds each chain once. With its owner down, the fallback holder refused the client's delta and took the whole file. The other sites
then negotiated a form for it, in a second round trip. On a 1 Gbit/s LAN the upload alone takes twice the limit's 4 ms/MB.

**Decision.** The origin forwards the delta to two other sites, which have the base. Both verify and sync it like a first holder. In a second round trip both
commit, each with the other's receipt, and confirm their own holders. After any failure the old path follows. The fallback holder keeps the delta in its cache, for
local syncs and for the returning owner.

## Measured

`experiments/failover/measure.py`: one workspace `save` of an incompressible file with 1% changed, from a signature; 80 ms between the sites, and the loopback as the LAN,
which favours the whole file. One run each, at a raised priority on a machine with a load of 200. The new binary also waits for a silent node only once, which explains most of the gain after a pause;
the rows of a killed node show forwarding by itself.

| ms (wait / limit) | first after the fault | the next | median of later ones |
|---|--:|--:|--:|
| killed, 24 MB, before | 416 (1.8) | 415 (1.8) | 467 (2.1) |
| forwarded | 441 (1.9) | 374 (1.6) | 318 (1.4) |
| paused, 24 MB, before | 1,142 (5.0) | 1,056 (4.6) | 556 (2.4) |
| forwarded | 521 (2.3) | 381 (1.7) | 302 (1.3) |
| killed, 3 MB, before | 408 (2.9) | 326 (2.3) | 330 (2.3) |
| forwarded | 447 (3.1) | 381 (2.7) | 343 (2.4) |

A 3 MB file gains nothing, probably because its signature crosses the WAN too, so that both ways take three round trips.

## Options

| option | round trips | cost without a failure | |
|---|--:|---|---|
| the whole file over the LAN | 2 | none | Still used with two sites, or if a second site fails too. |
| **forwarding** | 2 | none | Works for any chain, however old. |
| one remote holder acts as the first holder | 3 | none | Its receipt must be confirmed after the other site's commit. |
| the two remote holders exchange their receipts | 1.5 | none | Needs one-way messages, which the protocol lacks. |
| spare copies at the first fallback holder | 1 | a fourth to sixth insert of each save, and a second snapshot of each file in use | Not built. |

Spare copies were compared by estimate, and by [the second copy of 0.2.0](second-local-copy.md), which took a killed node's reads from 89 to 5 ms. A spare never counts toward an
acknowledgement, so the first save on it must promote its whole chain, with a cold rebuild of each link: 2.2 CPU ms/MB for each, by [these figures](one-rebuild.md). At a depth
of 8 and 24 MB that is 420 ms of CPU time, against the 80 ms that it saves. Later saves of that file would gain the round trip. They would not help a file's first edit in weeks. Their real gain is for reads,
which remain the reason to build them.

**What forwarding gives up.** The client's site has the record, but not the content, until the owner returns or a read fetches it. If that site is then cut off as well, the version cannot be
read there, like the other contents of that owner. The returning owner takes the delta from the fallback holder's cache, so it needs no other site.

Each of the two sites refines a block-level delta by itself, and rebuilds its own result. No confirmation is involved, so one machine's faulty memory still loses nothing.

**Wrong guesses.** The first version gave up on a suspected site, and a longer round trip alone then sent the whole content; it now waits until the peer is down. The first test of a
lost holder passed even when one site's commit sufficed, because the erased node's catch-up replaced a generation that the save needed. It now blocks that catch-up.
