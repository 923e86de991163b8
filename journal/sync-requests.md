# The requests and the waits of one sync

**Problem.** A sync asked for the layout, the rights, its old position, the last number, that number's digest and changes, the feed, and one
tree entry for each change, mostly in series. 6,000 clients do that once a minute.

**Decision.** `POST /v1/poll` does those steps inside the site, and the layout is kept between commands. A sync with nothing to do is one request
(checked with `strace`), and one with edits is two rounds. The deltas cannot go in the first: only the workspace's plan knows which files it may replace.

A feed cursor named one replica, so the death of a node made every workspace with that replica list all its files again. It now also names the replicas that were in
the same state. I first kept the last known position of every replica. That is wrong: an older position can survive a restore from a backup, and the client
would not notice the versions that were lost. After a round that needed a repair or several pages, a cursor has no alternative until the next poll.

## Measured

Separate eight-core virtual machines, HTTPS, a LAN of about 3 ms, ext4, a fresh seed. One edit of each of the 13 files, one run. The new figures include the
day's changes to the codec and the workspace.

| ms | 49ab8a7 | new | goal |
|---|---|---|---|
| sync with nothing to do, median of 9 | 41 | 21 | |
| sync of one edit, mean | 239 | 173 | 85 |
| its CPU time: user + system | 182 + 225 | 60 + 181 | half |

**Both goals are missed, and writing the file is the cause.** On those machines `dd` takes 110 to 130 ms to write and sync 38 MiB, the mean size. A fifth of the
client's profile is the first touch of page cache memory, probably because the host must supply each page, under the file's write lock. Three ways to write 38 MiB
from eight threads, as ms until synced / ms of CPU time:

| | those machines | a machine whose memory is resident |
|---|---|---|
| buffered, as now | 67 to 189 / 58 to 179 | 34 to 77 / 14 to 23 |
| `POSIX_FADV_WILLNEED` on each range first, so that all cores allocate | 55 to 70 / 73 to 84 | 74 to 82 / 63 to 70 |
| `O_DIRECT` | 19 to 22 / 12 to 14 | 19 to 30 / 9 to 11 |

The hint helps only the first kind of machine, and quadruples the CPU time of the second. Direct writes win everywhere, but leave the file out of the cache, so
the editor, the build or the next sync pays the same allocation and a disk read. That moves the wait out of the measurement. Neither was adopted.

**The old file is still read twice**, by the delta and by the hash before it is replaced. Both reads together are 5.5% of the profile, so one pass would save
under 3%: the hash itself must stay. It would also move that hash away from the rename, and it is what catches a write that left no timestamp.

## A hung node

Eight workspaces repeat `clone`, `sync` back and forward, `status --remote`, `ls`, `get` and `log` while one of three nodes is stopped with SIGSTOP. Of about 370 commands in each
run none failed, in 49ab8a7 either, and the slowest took 0.96 s there and 0.70 s now. What changed is that a delta is no longer one stream, which
another node had to take over.
