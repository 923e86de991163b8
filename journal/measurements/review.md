# Independent review

The seventh review, by a reader who wrote none of the code. It covers the changes since `4d49220`, where the [sixth](earlier-reviews.md#sixth-review)
ended. It only read: no test was run, no finding was reproduced, and no code was changed.

## What was read

| | read | not read |
|---|---|---|
| `server` | the data disk's monitor; receiving an upload | the rest of `4816038` |
| `cluster` | pending releases of locks; the receiver and window of a push; deadlines; the repeated restore | the participant, holder and sender of `4816038` |
| `store`, `delta`, `tokens` | the rebuild of an arriving delta, buffers, prefixes of token deltas, coalesced reads, inversion | the callers of most changed functions |
| `client`, `backup` | overlapped downloads, short uploads, the repeated restore | the uploads of `4816038` |
| `workspace` | the changes up to `f08832c` | the code around them |
| tests | that of the hung data disk | the others; see [independent-check.md](independent-check.md) |

The arriving delta, the deadlines and the repeated restore were read before they were merged, so later edits to them are not covered.

## Findings

| finding | action |
|---|---|
| A disk that was only slow paused its node: one probe of over 4 s sufficed, even while other syncs completed. Replicas get the same writes, so all could pause together. | `9aa47a6` counts every sync. |
| A paused node handles no SIGTERM, because signals need a worker thread. | The manual now says so. |

## Checked without a finding

- A probe that fails counts as completed, so it cannot pause a node. A pause ends with any sync.
- A token delta with fewer tokens than its layout needs was first reported as a panic in `IncomingRebuild::finish`. That was wrong: `Chain::assemble` refuses it earlier.
- An insert uses an earlier rebuild only for the same links of the base and the same epoch, and still compares the hash and checks the read work.
- A download that is rebuilt while it arrives cannot deadlock: filling its spool needs neither the thread pool nor a rebuild's permit.
- A listing that hides released locks asks for as many more, so it does not end early.
- Up to `f75ac0b`, the changes add no run of six duplicated lines to the product.

## Left as it is

- A single download now waits for the network on the shared thread pool at any size above one chunk. A stalled one delays other rebuilds in its process.
- Storage that completes no sync for 5 s pauses all nodes that share it, reads included. No setting disables that.
- If the probe's file cannot be created, the monitor detects nothing and logs nothing.
- A save that meets `OUTCOME_LOCK_COUNT_MAX` locks can still be refused for locks that a save has released, until the replica catches up.
- `settle_pending_save` takes its message and `is_forced` as one tuple, although they are unrelated.
