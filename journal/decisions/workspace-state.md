# Workspace state and crash safety

## Problem

`status` on 200,000 files has 0.2 s more than `git status`, and a `sync` of 10 files must not pay for the other
199,990. Either command, and `save`, may be killed at any point without turning a synced file into a false edit or a
saved file into a second head.

## The state file

| option | why not |
|---|---|
| One serialized map, rewritten by each command | Every command decodes 200,000 records and writes and syncs 26 MB, also to change 10. Not built. |
| SQLite or redb | `status` needs every record, in parallel, by directory; a B-tree adds a dependency and gives nothing that a sorted array lacks. Not built. |
| **A sorted snapshot followed by appended, checksummed batches** | Chosen. |

Loading reads the file, checks it and builds an array of offsets; no record is decoded. A scan decodes only the first
fields of a record (two flags and the signature), and searches only the index range of the directory that it is in.
200,000 files take 26 MB, 131 bytes each. A whole 10-file `sync` on them used 0.08 to 0.11 s of CPU.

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
