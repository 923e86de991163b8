# One scheduler: contexts and deadlines

**Problem.** The main number is the p99 of wait / limit, and every queue of a node was in order of arrival. An insert of 2.4 kB took 908 ms beside
a large one, and a 26 MB edit took 3.1 times its limit beside a change of 200 files. Four mechanisms classified work: `Priority` for connections,
`JobOrigin` for job queues, `DutyCycle` for pauses, and an `is_background` argument on about 90 lines. All classified *files*, but the tail comes from
large *changes*. The rules as built are in [scheduling.md](../../docs/contributor/scheduling.md).

## The deadline of a step

These options were compared on paper, not measured.

| option | verdict |
|---|---|
| The request's deadline for all its steps | A large request that is late precedes every small one, so one miss becomes many. |
| The whole limit, with its 50 ms and its round trip | A fresh small save is then due in 130 ms, although it spends those on the WAN and has no slack. It would lose to the steps of a 50 MB save. Only the time for each byte counts. |
| A virtual clock alone: each step is due its own cost after the one before | It needs no size. But the 200 calls of one change reach a node as 200 jobs, each of which is due at once. |
| Idle-priority threads for bulk jobs (a prototype: p99 from 7.3 to 4.5) | It has two levels only, left small multi-file changes behind, and a preempted thread may hold a lock. |
| A virtual clock, between an eighth of the request's work time and its deadline | Built. |

**A wrong first version** had no upper bound. A step of a 50 GB clone was then due in at least 12 s: after its call's timeout, and behind all repair.
A request's steps are now due within 1 s, and repair's within 2 s.

**A second gap** was that a node never sees a large change as a whole: the client stages each file by a request of its own, and downloads
likewise. So the Rust client states the total in a header. The Python client does not, and each of its requests counts by itself.

## Job queues

One queue for each size, for all classes, would have been simpler. But a backlog of replication would then count toward the refusal of
local saves, and halve their slots. So the five origins became five classes, which now come from the context.

- A waiting job gets its deadline when it becomes its request's first. With deadlines from arrival, all 200 jobs of a late change precede a small save.
  With deadlines computed at each choice, nothing ages, and a large job can starve.
- A deadline does not help while all four slots hold jobs of a large change, since a running job is not preempted. So those slots do not count for a
  request of an eighth of the size. Memory still bounds the sum.
- A deadline gives a user with many requests a share for each. The user with the fewest running jobs therefore goes first.
- The preload of an admitted save's base ran as repair, although that save's insert waits for it. It now has the save's context.

## Frames

A connection may have eight incomplete messages. With deadlines alone, the equal chunks of one transfer take turns and fill all eight, so an urgent message
cannot start. Each further slot therefore needs a wider margin of urgency. Separate connections for small, bulk and background calls stay, because the
kernel's buffer is in order of arrival. Sending *every* call of repair on the background connection was rejected: in a large site it would open a second
connection to each peer for a few digests. So a request still says whether it `is_bulk`, and the class chooses between the two kinds of bulk connection.

## Not replaced

- **`DutyCycle`.** It pauses steps on the catalog and on small contents, which run on blocking threads and enter no queue. Their harm is the kernel's time slice
  ([background-throttle.md](background-throttle.md)), which no order of a queue removes. It can go once those steps run on the compute pool, and `dead-node`,
  `catch-up` and `scrub` keep their ratios. The class now selects it.
- **Disk reads.** The obvious gate, around the loads of 4 MiB blocks, lies inside the watchdog's call, where a wait of 1 s counts as a stalled disk and one of 3 s
  fails the read. It must go in front of that call, apply only to uncached ranges, and be timed on a disk of 150 IOPS.
- A request can wait for a rebuild or a fetch that a later deadline has started. No deadline is inherited; the bounds above limit that wait for each step.

## Results

The order is shown by deterministic tests in `scheduler`, `executor/job_queue.rs`, `tcp/frame.rs` and `in_process/contexts.rs`. What the context, the job queues,
the frames and the header each gain in the p99 has **not been measured**. To time them, compare `f6a22be1`, `ddfba65d` and `f81bb7c0`, and `d817f8dc` with `ed65b3b4`.
The constants (an eighth, 1 s, the reserved rates) are reasoned, not tuned.

Under [the standard load](../measurements/standard-load.md), three alternating runs showed no gain beyond their range.
