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

## Open connections and less memory

- 46b834f sends a short set of downloads over the poll's connection, asks the replica that made the feed cursor, and frees the previous retained file during the download.
- 56b0d3a returns the heads of inherited ignore files in the poll. That saves two or three requests for each directory above a workspace.
- 0a756f3 touches less memory, because page faults were 23% of a sync's profile. A long copy from the old file is read into the output, not through a buffer of 1 MiB,
  and a piece that one read covers is not cached.

The first two were not timed by themselves. Below are means of 39 syncs of one edit for each client, in rotation, with `experiments/downloads/measure.py edits`:
separate eight-core machines, HTTPS, ext4, a fresh seed. All clients used nodes of 0a756f3.

| client | ms | user + system, ms |
|---|--:|--:|
| 49ab8a7 | 188 | 98 + 130 |
| cee8671, which has the first two changes | 130 | 96 + 111 |
| 0a756f3 | **124** | **93 + 108** |
| goal | 85 | 114 in all |
| nearly the same code, started by a shell script, as the control for the next two | 138 | 96 + 116 |
| `POSIX_FADV_WILLNEED` on a range while another thread holds the write lock | 137 | 94 + 157 |
| each 2 MiB of the output faulted in first, as a huge page | 131 | 98 + 131 |

**Both goals are missed, and the last change is within the noise.** The two ways to allocate in parallel (`experiments/downloads/prefault.patch`) gain no time beyond
the noise either, and cost CPU time. The earlier 173 ms is not comparable: these machines wrote and synced 35 MiB in 23 to 25 ms, not 110 to 130.

A sync with nothing to do took 25 ms, and the write 24. With an estimated 20 ms for a new connection and the delta, and 5 for the old file's hash, the roofline is about 75 ms.
Plain files took 82 to 137 ms and compressed ones 113 to 214; no timeline was taken there. Half the release's CPU time is out of this design's reach: user time is mostly conversion and
two hashes, and the release's client is as cheap once it gets the same deltas.

On one shared machine, as system time of a sync:

| change, by itself | ms | adopted |
|---|---|---|
| the two memory changes | 108 to 97 on the tuning seed; 93 to 90 on the fresh one | yes |
| huge pages for jemalloc | 98 to 118 | no |
| one jemalloc arena | 98 to 84; 97 to 87 | no: nodes share the setting, and were not measured with it |

Overwriting the obsolete retained file would need no new page. It was not built, because another program may still have that file open.
