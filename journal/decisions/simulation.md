# Deterministic simulation

**Problem.** The promises depend on interleavings of crashes, delayed messages and disk faults that real processes
reach too rarely and cannot replay. The simulation was written separately from the protocol, against its public methods.

## Design

- **Own host and network instead of turmoil.** The nodes already take clock, disk and network as traits, and the faults
  that matter are on the disk. Tasks are plain tokio tasks on a paused clock, behind a wrapper that refuses to poll a
  paused or dead process. A process is dead when its disk's crash count changes, so a power cut in the middle of an
  operation also discards whatever that poll went on to compute.
- **tokio's watch channel is not deterministic**: it picks one of eight wait lists with a thread-local random number.
  Seeding that needs `--cfg tokio_unstable` for the whole workspace. A 100-line channel on `Notify` replaced it.
- **Disk faults follow the nodes' own report.** The next one starts as soon as the last site is ready with nothing
  pending. That is harsher than any operator, and it found holes 7 and 9 below.
- **Acknowledgements are checked on copies of the disks**, with unsynced writes dropped. Waiting for a later fault to
  expose a missing copy is far less sensitive.
- **Planted bugs are text edits on a copy of the tree**, so that no shipped file has a switch that loses data.

A seed costs 0.12 to 0.14 CPU s (about 20 virtual seconds) on a busy machine. The profile is flat; no function has 4%.

## Holes found

| # | seen as | cause | fix |
|---|---|---|---|
| 1 | a read got 507 | Read repair met a full replica and passed its error on. | Reads report 503. |
| 2 | a task spun | Each error of a failed catalog invalidated the replicas, which restarted the membership driver, which failed again. | Only the first error invalidates. |
| 3 | `pending_replication` stayed above 0 | The damaged content of a failed save had no other copy and was fetched forever. | After 30 s it is dismissed and the catalog is read again; it stays pending only if a version names it. |
| 4 | **a change feed omitted an acknowledged version** | With damage on both sides of a cursor, the scan took the cursor for a stale one and skipped the damage silently. | A position inside damage counts as a record boundary. |
| 5 | `mark-lost` was confirmed and never happened | The proposer crashed before any node had synced the chosen epoch. | A node that has accepted a proposal completes it. |
| 6 | `rejoin` was confirmed and never happened | A node with an old layout saw nothing to do. | A majority confirms the epoch first. |
| 7 | **a head could never be read** | A commit was delayed until its origin had been erased and repaired. It then arrived with one copy of its content, which the next disk fault destroyed. The save had not been acknowledged. | Holders announce each start, and replicas refuse commits that rest on an earlier one. |
| 8 | a site could no longer vote | An added node that never started became a required member of a one-replica site's quorums. | Replicas move only to nodes that answer. |
| 9 | **a site lacked a content and did not know** | Compaction moved a record, synced and removed the original. After a power cut, a flipped byte in that last batch looked like a torn tail and was cut off, while the earlier anti-entropy cursor survived. | A further record is synced before the removal, so the flip is recognized as damage. |
| 10 | repair never finished | A damaged large content was offered its own dependant as a base on every attempt. | A snapshot is fetched when the offered base is unusable. |

Holes 1 to 3 appeared in the first 2,000 seeds, and hole 7 once in 12,000. Hole 10 needed contents in files of their
own, which no seed had until `inline_bytes_max` became a setting.

The first long run, 111,000 seeds on other machines, had nine violations: two of `Deadline` (a lookup and a store each
took their own 8 s) and seven of `Convergence`. None of the seven involved an acknowledged version.

| # | seeds | cause, as read from the traces | fix |
|---|---|---|---|
| 11 | 2 | A damaged content of a failed save was queued, and recovery then forgot the damage, so hole 3's dismissal never came. | Any fetch that keeps failing is checked against the catalog, at doubling intervals. |
| 12 | 2 | Hole 7 at a replica that had restarted and forgotten the announcement. | A replica asks a holder that it has not heard from. Warm-up asks in advance, so saves rarely pay that round trip. |
| 13 | 2 | The record was on a minority, which the audit's majority missed. | The audit also reads every reachable replica. |
| 14 | 1 | Hole 7 again; probably the receipts were checked before a slow fetch of the parents. | They are checked just before the record is applied. |

A fix changes the course of every seed, so these seeds cannot confirm their own fixes. Scripted scenarios do:
`tests/scenarios/repair.rs` has one for each, and `plant_bugs.py` shows that it fails with the fix reverted.

Two windows stayed open after that run: a version without content, and hole 9 on a full disk. [disk-fault-end.md](disk-fault-end.md)
describes how both were closed.

## Wrong guesses

- The first fix of hole 6 made a repeated `site add` wait for a vote that waited for the new site's nodes, which need
  the reply in order to start. The next run found that.
- Several early "violations" were the simulation's: it compared replica lists in order, and a clock set before 1970 stood
  still, so no scrub cycle seemed to end.
- Reading the code suggested that hole 7 would come from a stale local commit. The trace showed the remote one.

## Planted bugs

`plant_bugs.py` runs 200 seeds and the scenarios on each bug: 19 at first, and 33 on `5b805db`. A seed stops at its
first violation. Fewer seeds find most of the bugs on the later commit; I did not find out why. That run also reverted 11
fixes, and each failed its regression scenarios.

| bug | expected checker | seeds that it fails | seeds that another fails | scenarios that fail | seeds on `5b805db` | scenarios on `5b805db` |
|---|---|---|---|---|---|---|
| acknowledge content before the sync | `Durability` | 105 | 4 | 13 | 32 | 18 |
| acknowledge a record before the sync | `Durability` | 109 | 1 | 15 | 47 | 21 |
| acknowledge with one site | `TwoSites` | 24 | 8 | 2 | 13 | 5 |
| skip catch-up | `OwnSaves` | 11 | 0 | 1 | 4 | 2 |
| accept a delta without its base | `Durability` | 4 | 0 | 2 | 4 | 2 |
| depth 17, with the parent as every base | `Depth` | 10 | 0 | 2 | 10 | 2 |
| drop a head | `OwnSaves` | 75 | 7 | 0 | 18 | 0 |
| ignore generations | `OwnSaves` | 0 | 0 | 1 | 0 | 1 |
| refuse after a commit was sent | `Refusal` | 54 | 0 | 1 | 56 | 8 |
| 404 on one site's word | `FalseError` | 11 | 0 | 0 | 9 | 1 |
| list without a snapshot | `Atomicity` | 18 | 0 | 0 | 8 | 0 |
| no anti-entropy | `Convergence` | 31 | 0 | 2 | 25 | 3 |

Two were missed at first. The delta without a base needed the disks inspected at more than 5% of acknowledgements, so a
quarter of the seeds now inspect all. The listing needed clients that pause between pages. Only a scripted scenario catches
ignored generations: 200 random seeds do not reach that window, so random seeds alone are weak evidence for the restart rules.
No bug was planted for `Heads`, `Deadline` or `Agreement`; `Agreement` caught hole 6.

## Long runs

| commit | seeds | violations |
|---|---|---|
| before holes 11 to 14 were fixed | 111,000 | 9: seven of convergence, and two requests that failed later than 10 s |
| with the first of those fixes | 64,000 | 0 |
| `2917547` | 102,000 (0 to 101,999) | 0 |
| `8df75f9` | 24,000 | 10 requests that failed later than 10 s; see [earlier-reviews.md](../measurements/earlier-reviews.md#second-review) |
| `14591cc` | 24,000 | 0 |
| `7e9c25c` | 20,000 | 0 |
| `b85e3a1` | 4,000 | 0 |

The two late failures were batches whose lookups and uploads each had a timeout of their own. The run of 102,000 took five
minutes on 40 cores. A change of the code changes what a seed does, so these runs show that the rate fell from about one in 12,000 to
none in 166,000, not that a window is closed.

## The last long run

100,000 seeds from 50,000,000 on `b85e3a1` had one violation. In seed 50038642 a feed request took over 10 s: pinning the replica had a deadline, and
the call for the page that followed had none. Both now share one (`34318c2`), and the seed passes. A scenario now covers it.
20,000 further seeds on `34318c2` had no violation, nor had 300 s of the fault harness (30 faults, 63,431 acknowledged saves).

On `1d53aac`, which also simulates unreadable sectors, 100,000 seeds from 70,000,000 had no violation. Nor had 300 s of the fault harness (40 faults,
77,569 acknowledged saves), and every planted bug was caught.

## 100,000 seeds at 3279bc3

Seeds 1,000,000 to 1,099,999 gave two violations. Both were faults of the product, and each has a scenario that fails without its fix.

**1028366: a 404 for an acknowledged version.** Site b was the only active site, and a and c were joining. The epoch that made both active was
chosen just as b was cut off. They acknowledged a save, and b, which asked no joining site, denied it. A fence protects the intermediate epoch, not the
one after it, so a node must expect that its joining sites are active already. One joining site is harmless beside two active ones: it cannot acknowledge a save
without one of them, and cannot replace both. Otherwise a denial now needs the joining sites too. Always asking them would be simpler, but would turn every
404 into 503 from `site add` until the new machines run. The depot log's quorums already counted joining sites.

**1005877: eight contents missing for 180 s.** It looked like a lost wake-up in repair, and was a queue. Node c1 had fallen behind on one file while a disk failed, and
deliveries of a chain are inserted in turn. A purge then dropped the idle pushes that they were about to use. Each delivery waited 3 s for its push when its turn
came, and asked for the released payload for another 1.1 s. A handler outlives its caller, so dozens of them kept repair, and any new save of
that file, from this site for minutes. Now the waits for pushes overlap with those for parents, and a released payload is asked for once. A timeout
on the turn was rejected: the child would then cross the WAN without its base.

## Ten late answers at 4d49220

Nine saves (such as seed 3011255) and one stage (3019891) got no answer in time. The first guess was the streamed upload of `4816038`, but its lookup adds at most 250 ms.
Four of the seeds also failed on a later build that logged the time of each step, and showed two other causes:

- **Each lock check began a timeout of its own.** After a lookup of 5.5 or 7.5 s, or an upload of 3.8 s, it could take 8 s more. Every step's deadline now counts from the start of the request.
- **An upload was counted up to three times**, as content, body and parent, so 801,518 bytes got 6 s instead of 3. Now the larger of content and body counts.
  The parent counts with a sixteenth, an estimate: without it, a holder would have 8 s to read a parent of gigabytes for a small child.

Three scenarios in `deadlines.rs` fail without these fixes. Reading the code found consecutive timeouts in five more requests, which now have one deadline but no scenario: the long messages of a feed and of a
comparison, `find_recent_number` (3 s and then 8 s), `select_numbered` and the search by id prefix. An HTTP handler that calls the node several times, and the search for purged hashes, still have one timeout for each step.

With the fixes, 15,000 seeds from 5,000,000 had no violation.

## Seeds that reach the message limit

The seeds with slow links had a limit of 6 MiB, but sent at most 1 MB of requests. Those from 2,000,000,000,000 on block the replies to votes while a larger backlog forms.
With the bound on a round reverted, 2 of the first 6 did not converge. With 15 changes instead of 30 none had failed. With the bounds on `GetRoots` reverted, 2 of 6 did not
converge, and the run was stopped after 12 minutes. Without reports of progress, 1 of the 24 seeds with slow links did not. `plant_bugs.py` has the three as `STALLS`.

## After the learners

5700 new seeds of the plain range, that with branches and that with lost replicas gave six violations: five of [a late batch](../bugs/requests/batch-waits-for-each-version.md), and [a forgotten purge](../bugs/purge/forgotten-purge-returns-to-parity.md). All were faults of the product.

`plant_bugs.py` now reverts the fixes of failed writes, emptied replicas, learners and drains, beside that of retained encodings. With all five reverted, each of their scenarios fails, and so do 7 of 120 seeds from 750,000,000,000, but none of the first 120 plain ones.
No random seed has shown a failed write during a purge: one site's loss is repaired from the others at once. A scenario therefore fails each operation in turn, and blocks that repair.
