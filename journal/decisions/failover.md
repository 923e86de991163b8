# Failover: wait for a silent node once

**Problem.** With one node paused, a save of 24 MB took four to five times its limit, and every command paid 50 to 100 ms to find that node again.
The goal is a p99 of wait / limit of 1.5 for saves and syncs with a node killed or paused.

**Method.** `experiments/failover/measure.py` starts 3 x 3 nodes with 80 ms between the sites for each role of the failed node: holder at the client's
site or at another, the replica that the client asks first, another replica, and the log's leader. It times the command at once after the fault, the next one,
and those of a client that starts 3 s later. The machine had a load average of 50 to 250 on 32 cores, so only differences of a round trip or more mean
anything, and **no p99 was measured.** No command failed in any run.

## The nodes

A caller waited for a suspected holder by the content's size, 10 ms/MB inside a site, from the start of its own call. The refused delta and the
whole file that followed each paid that, and the check for the base paid another 100 ms, until the node was down after 2 s.

| option | verdict |
|---|---|
| A fourth health level after three unanswered pings | Rejected on paper. Pings back off, so it is 147 ms in a site but 840 ms across 80 ms, twice a leader's grace. |
| No grace | Rejected on paper. One late ping would move a large save to a holder without its base. |
| One clock for each peer, from its first unanswered ping | Chosen. Each caller keeps its grace (100 ms, 400 ms for a leader, 1 s for another site's holder), but only the first waits. Any reply or progress resets it. |

## The client

| option | verdict |
|---|---|
| The client stores its suspicions | Not enough alone. An artist runs a command every few minutes, so most commands during a fault are the first of their machine. |
| Replies name the silent nodes | Not enough alone. The first request of a process precedes every reply. |
| Both | Chosen. An empty file marks a suspect, so processes need no lock, and the next success of a background probe removes it. |
| Also: after 4 ms without an answer to its probe, a process asks a second node for that list | Chosen, for a client's first command. By the timers it saves about 25 of 45 ms; the noise hid that. |

A node that finds most of its site silent names nobody, since it is probably the one that is cut off. `/healthz` names nobody either, because it needs no token.

## Measured

Development builds, ms, one run each, with the nodes' clock and the client's first three rows. "Later" is the median of three.

| paused node, command | healthy | first | second | later |
|---|--:|--:|--:|--:|
| holder, save of 24 MB | 296; 185 | 1,240; 523 | 979; 371 | 407; 300 |
| holder, save of 3 MB | 171; 177 | 546; 386 | 495; 334 | 425; 271 |
| holder, save of 30 KB | 128; 122 | 179; 226 | 177; 116 | 183; 137 |
| first replica, sync | 12; 32 | 261; 267 | 84; 47 | 85; 40 |
| other replica, sync | 36; 36 | 140; 143 | 99; 36 | 120; 20 |
| leader, lock | 172; 123 | 1,253; 1,171 | 676; 207 | 276; 201 |

Each cell is before; after. The nodes' clock gives the first two rows' gain in "first" and "second" and the leader's, and the client's memory all of "later".
After the first command, a paused node costs what a killed one does.

`standard-load --multiple 0.25 --duration-s 60` with `--fault pause` and `kill` had no error. Its ratios, 7 to 11 for about 55 saves and syncs at a load average of 250, say nothing of the product.

## Reads whose content is at another site

They already fetched only the delta, once for the site. But a round trip of 80 ms exceeds the limit of every read below 15 MB. A fallback holder without the base
declined a save's delta and dropped it, and the first sync fetched it again. It now caches that delta, and serves chains of up to eight to clients with the base.
A test shows that such a sync sends no request to another site; its time was lost in the noise.

## The first lock after a leader's pause

On the virtual clock, with 80 ms between sites, a remote sender took 240 ms to suspect the leader and 400 for its grace. The successor then forwarded the command to the leader, and took 240 ms more for a suspicion of its own.
The sender now asks the successor to probe at its first suspicion, and counts the two round trips of the detection toward the grace. Over 18 runs the median fell from 1,070 to 935 ms, measured only together; I had expected 800.
The rest is the grace, which keeps a slow leader from being replaced, and the successor's three round trips and more.

## Still over the goal

The first two were addressed later, by [spare copies](spare-copies.md).

- **An older version, or a clone, of the failed node's files:** 105 to 135 ms for 30 KB (2.1 to 2.7) and 200 to 260 ms for a clone of 3 MB, which takes two round trips.
  That is a ninth of all reads in 3 x 3 nodes, so the syncs' p99 cannot reach 1.5 without a local copy or parity.
- **A save of a few MB with a dead holder** takes two round trips, about 2 times its limit.
- **The commands of the first 200 ms** after a pause, and the first lock after its leader's.
- A site that declines a save learns of it by anti-entropy, seconds later.
