# A compute pool that orders steps by deadline

## Problem

All jobs of a node shared rayon's global pool in order of arrival. Beside the edit of a 525 MB tar, an insert of 2.4 kB took 908 ms, and verifying 33 MB
took 4.8 s in place of 10 ms. A thread that waits in rayon also steals other jobs' tasks, and cannot return to its own until they end.
The deadlines themselves are the subject of `scheduler.md`.

## Options

| option | result |
|---|---|
| rayon, with bulk jobs in `SCHED_IDLE` pools of their own | The prototype: the p99 of wait / limit went from 7.3 to 4.5. It has two levels, no reserved share, a pool for each job, and needs Linux. |
| a library | Not tried, and no search was made. rayon has no priorities; we know of no pool with both deadlines and steps that borrow from the caller's stack. |
| **one queue of loops, by the deadline of each loop's next step** | Chosen. One lock, and one `unsafe` line that erases the lifetime of a loop's function. |

A loop has one entry in the queue however many steps it has, and gets its next deadline when a step starts. Every step counts as 1 MiB.

## Numbers

`crates/delta/examples/mixed_jobs.rs`, with an optimized codec in the development profile. A job encodes a delta, rebuilds it and checks the hash. Three threads repeat
a token edit of a 33 MB zip, as parts of a 500 MB change; an edit of a TGA (49 MB, or its first 3 MB) arrives every 100 ms, 40 times. The process had 6 cores of a machine
with a load average of 80 to 110 on 32, so these are no p99s. The binaries alternated; each cell is the range over the runs, in ms. The deltas' hashes were equal.

| who runs a step | runs | 3 MB: median | worst | 49 MB: median | worst | large jobs/s beside 3 MB |
|---|--:|--:|--:|--:|--:|--:|
| rayon | 6 | 57 to 76 | 134 to 162 | 167 to 226 | 272 to 484 | 7.7 to 9.9 |
| workers only (the order by itself) | 3 | 5.3 to 8.2 | 19 to 31 | 24 to 36 | 51 to 71 | 6.6 to 8.9 |
| the caller too, if due within 8 ms | 6 | 5.3 to 10.6 | 10 to 24 | 24 to 43 | 41 to 100 | 6.2 to 9.2 |
| **the caller too, if due within 16 ms** | 3 | 2.6 to 5.1 | 10 to 36 | 24 to 41 | 38 to 108 | 7.2 to 9.5 |
| every caller | 3 | 2.5 to 3.5 | 8 to 12 | 33 to 55 | 49 to 110 | 7.7 to 9.2 |

Nearly all of the gain is the order. If every caller works, those of large jobs compete with the workers for cores, and the middle size pays.

A job alone, at a load average of about 40: the median over 12 alternating processes of each one's fastest of 7 runs, in ms, rayon / pool.

| cores | 3 MB | 49 MB | zip | CPU s of the process |
|--:|--:|--:|--:|--:|
| 6 | 0.92 / 0.68 | 9.1 / 9.5 | 123 / 123 | 5.8 / 5.7 |
| 32 | 0.97 / **1.5** | 8.4 / 5.4 | 77 / 78 | 6.8 / 6.4 |

The small job on 32 cores loses 0.5 ms. The cause was not found; rayon's idle threads spin before they sleep, and ours do not.
Earlier series under a higher load had the zip up to 30% slower on 6 cores, and others faster. A quiet machine must settle that.

## Decisions and wrong guesses

- **A long task that only drives loops must not be a step.** The two scans of a token trial, and the rebuild beside the check of links, were rayon tasks. A worker that
  waits only for its own job would be lost to all others for their whole duration: two of a small site's three. `run_both` gives them a scoped thread.
- **A caller runs only a step that it awaits.** With a later one it would stop consuming results, and the bounded window would drain. This is reasoning, not a measurement.
- **Expanding token conversions stay on the workers** (`map_on_workers`), which is what bounds their memory for any number of readers.
- **Recompression stays on its own thread** (`run_serially`), where the kernel can preempt its long steps. It had a new rayon pool for each content, which would have
  lost its context. Between steps it now waits while earlier ones are queued.
- **8 ms was too short** a lead for a caller to work: the later steps of a 3 MB save are due in 12 ms, and waited for a worker.
- **Steps are not all near a millisecond.** In one run of the benchmark, 22,036 steps took 0.27 ms at the median, 10 ms at p90, 25 at p99 and 79 at most, in wall time on the busy machine.
  The long ones are presumably scans and conversions of deflate pieces, of up to 1 MiB. They were not cut: a piece converts as a whole, and its limits are in the stored bytes.

## Left

- A worker inside a nested loop serves no other job until that loop ends.
- A step that reads a cold or hung disk holds its worker, for up to 3 s.
- A job that waits for a cache entry, which a job with a later deadline is computing, does not lend it its deadline.
- Token conversions of a small job that need `map_on_workers` wait for one running step.

Under [the standard load](../measurements/standard-load.md), three alternating runs showed no gain beyond their range.
