# Transferring a late owner's job

## Problem

A save of over 4 MiB waited for its owner however long that took, because [hedging it](hedged-saves.md) fed an overload. At full size the slowest 2% spent 2 s in one holder's queue.
On separate machines, disks also stall by themselves for 2 to 8 s, and a save then waits for a sync with no job and no queue. [Passing over a slow node](slow-node-share.md) helps only the saves that begin after its announcement.

## Decision

**It is not applied**; the code is `experiments/job-transfer/job-transfer.patch`. It halves the wait beside a disk that stalls for 3 s, and gains nothing in the two other cases. Against it, a build with it collapsed under a uniform overload (below),
and with it one of the simulation's seeds 300 to 347 has a violation, which was not traced. Without it those seeds pass. Both must be explained first.

## Design

One mechanism replaces the hedged uploads, their size limit, their refunds and their memory of late owners.

1. After 60 ms and 20 ns for each byte of the change, the origin *offers* the job to the first fallback holder. It repeats a declined offer after twice the time, four times at most, and makes none to a node that requests pass over.
2. The fallback accepts unless a job waits in that queue, one of its own jobs or syncs is overdue, it lacks a base of 256 KiB or more, or its budget is spent.
3. The origin sends it the upload, and cancels the owner's job without waiting. A job that has not begun leaves its queue. One that runs goes on, and may still win.
4. The first receipt counts. The loser's insert ends, but it pushes nothing more to the other sites. If the fallback fails, the owner is asked again.

**The budget** is at the fallback, in bytes. A transfer costs the size twice, for the insert and its handoff, and once more for each promoted link, which the handoff rebuilds too. Each byte that the node stores for a save earns a quarter of one.
A job counts at least 4 MiB either way, the budget holds 4 GiB, and a node starts without any. Wins are not refunded. So a file of 29 MB at depth 8 costs 290 MB, and the budget covers stalls but not a node that stays slow.

**A batch of small files** is given up once the fallback of its first file accepts, and its files are stored and transferred singly.
**A delivery** is transferred only if no third site can acknowledge, and its owner's insert is not cancelled: with a confirmation that costs 0.3 CPU ms/MB, and the repair would cost ten times that.

## Measured

`experiments/job-transfer/measure_bursts.py`: 2 x 3 nodes, 80 ms, four cores for each node of the saving site, and files of 11 to 28 MB at depth 6 to 9, half of them compressed. Development builds take turns on 16 cores, beside builds on the others.
*Burst* is 12 saves at once at one owner. In *cores* that owner shares one core with a busy loop, and in *disk* its syncs wait for 3 s; both have four saves 300 ms apart. The requests go to the owner, so the clients' routing plays no part.
A cell is the mean wait in ms of each round, and below it the CPU seconds of all nodes until they are idle.

The first version offered after 8 ns for each byte. These runs had no limit on the budget.

| | neither | passing over | transfer | both |
|---|---|---|---|---|
| burst | 449, 449, 442 | 536, 416, 490 | 377, 376, 451 | 470, 383, 495 |
| | 2.1, 2.2, 2.2 | 2.3, 12.3, 2.6 | 12.0, 9.2, 13.1 | 10.0, 10.4, 22.0 |
| cores | 410, 348, 492 | 400, 328 | 341, 396, 515 | 258, 296 |
| | 9.5, 0.9, 1.1 | 0.9, 0.9 | 4.3, 4.6, 5.4 | 2.8, 3.3 |
| disk | 2,655, 2,655 | 2,167, 2,165 | 881, 1,003 | 734, 755 |
| | 2.2, 1.2 | 1.3, 1.6 | 6.1, 9.2 | 10.1, 4.4 |

The run was cut off in its third round. The 9.5 and 12.3 s without a transfer are probably passes of the deferred rebuild, which start after 15 s without a save.
An earlier run of five rounds had, without and with transfers, 401 and 457 ms in a burst, and 338 and 331 ms with lost cores, for 2.3 against 12.7 and 0.8 against 4.0 CPU s.

**So a transfer gains only where the owner needs seconds.** A promotion and an insert on a cold base take as long as an owner with a full queue or half a core, and the handoff costs five times the save. Hence the 20 ns.

With 20 ns and the default budget, which 4,096 small saves had filled to a third:

| | passing over | both |
|---|---|---|
| burst | 337, 443, 418 | 348, 323, 374 |
| | 2.1, 2.4, 2.1 | 2.2, 2.1, 2.2 |
| cores | 269, 260, 282 | 246, 261, 292 |
| | 0.9, 0.8, 0.9 | 0.8, 0.8, 0.9 |
| disk | 2,162, 2,163, 2,165 | **974, 1,032, 959** |
| | 1.2, 1.3, 1.2 | 4.4, 4.1, 4.0 |

The longest save of a disk round took 1.7 to 1.9 s in place of 3.1, and that no longer depends on the length of the stall. The other rounds differ by noise: their CPU time shows no transfer. *Passing over* has no transfer of small uploads either.

**Uniform overload is not settled.** The runs are `standard-load --multiple 0.35` on six cores, which is 1.9 times the standard load for each core. Build A offers after 8 ns for each byte, and can turn transfers off. Build B has 20 ns, and later commits of others.

| seed | build | transfers | p90 of wait / limit: `save`; replayed saves | CPU ms/MB |
|---|---|---|---|--:|
| 1 | A | off | 3.0; 2.3 | 20.6 |
| 1 | B | on | 2.5; 1.9 | 19.0 |
| 2 | A | off | 11.2; 6.7 | 21.2 |
| 2 | A | off, at the same time as the next | 32.5; 11.5 | 25.7 |
| 2 | A | on | 12.6; 10.3 | 27.0 |
| 2 | B | on, while the machine ran out of memory | 386; 291 | 53.5 |
| 2 | B | on | **88.6; 25.6** | **63.6** |

One build with and without transfers shows no harm. But B collapsed in both runs of seed 2, with failed requests, and it was not run without transfers. The last run had 17 traced offers between nodes, and 691 rebuilds of contents that a holder already had.
656 of those belong to changes that their client sent to two or three nodes: each further `Replicate` makes its holder rebuild the content from a cold chain. The runs without transfers had 174 and 355 such rebuilds. Whether transfers start that feedback is unknown.

Two runs at a higher rate were killed for lack of memory. The standard load with `--fault slow` and `--fault stall` was not compared. All of these builds preceded the probe of the cores, made no offer to any node that had announced itself as slow,
and, from *passing over* on, had the cancellation of hints below, which was dropped.

## Wrong guesses

- **That the job queue is where a save waits.** At twice the standard load on 16 cores the queues' waits were negligible, and no `save` ran longer than 1.7 s. Its waits of 5 to 16 s passed before the command started: the generator counts the wait for the
  same artist's earlier work, which includes writing and hashing files at idle priority on the clients' saturated cores. That is probably also what the [saves of 4.5 and 5 s](../measurements/standard-load.md) were; their traces no longer exist.
- **That cancelling the owner's job makes a transfer free.** The owner's insert is the smallest part. It rebuilds the content anyway, in its repair, and each promoted link in the handoff.
- **That a slow fallback should get no offer.** One sync of 400 ms makes a node slow for 2 s, and in a scenario a save then waited for a far slower owner. Only a node that is passed over, and so has no work to be late with, is left out.
- **That a late hint doubles a cold save, and that the insert can cancel it.** The first half holds: the FBX takes 771 CPU ms without a hint, 941 with one a second ahead, and 1,239 with one just before it. But cancelling a hint whose job has not begun left 1,327,
  and was dropped. The job has probably begun by then, and is opening the chain: it takes the cache's placeholder, for which the insert waits, only after that.

## Options that were not taken

| option | why not |
|---|---|
| Stop a running insert at its next step | Its end spares the owner a repair from a cold base, and a stalled sync cannot be stopped. Every loop of the codec would need an error that is no damage. |
| Abort the handler of every abandoned call | A commit or a vote must not end halfway, and the third site's delivery outlives its caller by design. |
| The fallback estimates its own time from its recent inserts | Their cost varies from 1 to 27 CPU ms/MB with the format. |
| Transfer a delivery although a third site can acknowledge | Nobody waits for it, and it would cost a handoff. |

## What stands in the way

- An owner whose disk stalls has already pushed its delta. The other sites then get it twice, and rebuild the content for the second.
- The handoff rebuilds every promoted link, as invariant 1 requires, although the owner has all of them.
- A cold FBX of 28 MB spends 14% of its CPU time tokenizing, 10 to 12% parsing instructions, 11% copying and clearing, and about 7% in page faults. With a cached head, parsing is 19%, mostly of the whole chain for the trace of a read's work. None of that was changed.
- A fallback whose pushed uploads are late, but no queued job or sync, still accepts.
