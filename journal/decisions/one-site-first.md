# Large pushes go to one site first

**Problem.** A save waits for one other site, but a first version was pushed to all of them at once. Where they share the node's link, an incompressible file took 16 ms/MB against
the 12 that its limit allows, and smaller saves queued behind both copies.

**Decision.** One push is the primary. Each other push keeps its window minus the chunks that all primary pushes of the node have in flight, and at least two chunks.

- That needs no knowledge of the link. If the client's upload is the bottleneck, the primary has few chunks in flight, and the others keep up with it.
- The two chunks keep the receiver from cancelling a stalled push and pulling the same bytes.
- Chunks to a suspected peer do not count, so another site takes over within a few round trips.
- The primary is the nearest site among those with at least half the best measured rate. Round trips within 20 ms count as equal, and each site then prefers the next by name, because
  a change of several files needs all of its holders to choose the same site.

**Measured** with raw `PUT` requests of random bytes to one node, three sites, 80 ms and 1 Gbit/s for each node, at a raised priority on a busy machine. Median and worst of seven, in ms:

| | limit | both at once | one first |
|---|--:|--:|--:|
| 32 MB | 514 | 636 / 670 | 444 / 450 |
| two of 32 MB at once | 514 | 1,126 / 1,200 | 702 / 761 |
| 100 kB beside one of 32 MB | 131 | 96 / 103 | 88 / 94 |
| 1 MB beside it | 142 | 149 / 164 | 133 / 139 |
| 3 MB beside it | 166 | 294 / 303 | 230 / 250 |

Two at once need 512 ms of the link, so physics forbids their limit. The 3 MB save still waits behind the primary's window, which grows to two round trips of the link.
Without the raised priority, at a load of 200, the gain for one file vanished in the noise: 609 and 671 against 654.

**Cost.** The third site gets a large version one transfer later, also where each site has a link of its own. Sites with different rates were not measured.

**Not taken.** Starting the third site only after the acknowledgement needs a timeout for a failed primary. Making larger primaries yield to smaller ones in the same way would leave the link idle for a round trip between them.

## The second round trip of a change with several files

A change took two round trips if one of its contents was the base of another, or if its encodings exceeded one message of 4 MiB. The commit now carries its contents in stages, which the
receiving site applies in order over its LAN. And each content of 256 KiB or more is pushed when it is staged, so it takes no space in that message. A change of 19 files of 300 kB
now takes one round trip in the tests, and so do three files that build on each other.
