# Workspace state and crash safety

## Problem

`status` on 200,000 files has 0.2 s more than `git status`, and a `sync` of 10 files must not pay for the other
199,990. Either command, and `save`, may be killed at any point without turning a synced file into a false edit or a
saved file into a second head.

## The state file

Through 0.3.1 the state was a sorted snapshot followed by appended, checksummed batches, which every command read whole. The guess was that `status` needs
every record anyway, so that a B-tree gives nothing. That held at 200,000 files (26 MB). At a million, a `sync` of nothing read 231 MB in 0.3 s, six times the read limit.

`experiments/workspace-state` gives each candidate a million records of 170 bytes. Wall / CPU time in ms of a whole process, medians, on ext4 at a load average
of 50 to 100 on 32 cores, so only the CPU times compare well. The last column flips one bit in 10,000 records and reads them all, 200 times.

| | write in batches of 16,384 | scan by directory | read in order | open, 30 lookups, 3 commits | MB | wrong without an error |
|---|--:|--:|--:|--:|--:|--:|
| **log and copy-on-write B-tree** | 1,866 / 889 | 332 / 936 | 226 / 227 | 13 / 3.7 | 183 | 0 |
| redb 5 | 3,360 / 1,990 | 766 / 936 | 518 / 363 | 50 / 8.5 | 285 | 121 |
| SQLite, WAL | 6,117 / 2,347 | 472 / 916 | 665 / 307 | 38 / 7.5 | 205 | 132 |
| SQLite, rollback journal | 7,097 / 1,977 | 364 / 920 | 772 / 308 | 58 / 8.3 | 205 | 140 |

Both libraries are fast enough. They lose on what the old file already did, and tests demand:

- Damage is an error. A wrong record becomes a false edit or deletion, which the next `save` stores. A checksum in each value would not notice a missing row.
- A `cp -al` copy shares the file, and both libraries overwrite pages in place.
- `status` reads beside a running command, and in a read-only directory, without a lock. SQLite's WAL does the first, but not on a network volume.

So the old file stays as a log of at most 256 KiB, and its records then move to pages that are only appended. Each pointer has the checksum of its page. Settings stay in the log, so a
`sync` of nothing reads almost no page. The old formats are a log without pages, and need no reader of their own. The price is 800 lines of ours, and one rewrite of the
page file whenever half of it is obsolete, inside some command. Sorted runs were not built: every lookup would probe each run, and a clone, which inserts in order, would rewrite its records several times.
Power loss was tested only by cutting and zeroing the files, and not at all for the libraries.

### Indexes

Marked and lockable files have an index each. The search for the base of a new file, in `save` and in a download, read every record too. An index by content or storage key has random
keys, so a clone would write two pages for each file. Only files from 256 KiB on are indexed, for which that is a few percent. A smaller base is found among the 4,000 records on each side of
the new file, and 500 more for each new file of a save. So in a larger workspace, one small copy far from its original is stored whole.

### Syncs of a save

A small save waited for the working file, each directory above it, the pending record, the result and the sentinels, in series. Now it waits for the pending record alone.

- The working files are flushed during the request, and before the result is recorded. A power loss in between may leave a torn file over a stored version. Before, it left the same torn file, and no version.
- The result is not synced. Losing it equals a kill after the reply, which the next command already repairs. A frame that follows an unsynced one says so, because a power loss may keep only the later one, which is no damage.

## Intents

Both directions write down what they are about to do.

- `sync` commits the intended state of each file before it replaces any. Comparing a working file with the *current*
  head after a kill is not enough: if the head has moved again, the half-synced file looks like an edit, and the next
  `save` would store a stale copy as a second head.
- `save` commits the entries and the idempotency key before it sends them. The first design sent a pending change
  again from any later command. That would make `sync` complete a save that the user had cancelled with Ctrl-C, so only
  a `save` of the same files, contents and message sends it again; any other looks it up in the log.

At first, working files were not synced to disk: an fsync for each would dominate a clone, and the content is on the
server. That was wrong, because the next `save` stores a truncated file as a version. See [earlier-reviews.md](../measurements/earlier-reviews.md).

## Timestamps

Git treats a file as suspect if it is as new as the index, and hashes it again later. After a clone that applies to
the files of the last tick, which may be gigabytes. Two rules replace it:

- A file is hashed only after the file system's clock, read by writing a file, has passed its change time.
- A downloaded file gets a modification time 100 ns before its own, that is, in the previous tick. Any later write
  gives a different time, so the signature is reliable at once. Backdating by seconds would also work, but would make
  build outputs look newer than freshly synced sources.

Linux sets the timestamps when a `write` call starts, and ext4 lets reads overlap it. So equal signatures before and
after a read do not exclude a long write that was preempted halfway. `lseek(SEEK_DATA)` takes the inode lock, and so
waits for that call. This came from reasoning about the test with a concurrent writer; no torn version was observed.

## What the tests found

- A server path `.DeltaStore/state` was never written, but `sync` *inspected* the state file as its working file and
  reported unsaved work. The check for reserved names was only on the creating side; it is now in the lookup too.
- Review found that `resolve` on a file that was merely outdated would have saved the old content over the new.
  It now refuses.
