# One content cache for each user

## Problem

Each workspace downloaded everything for itself, and had two caches: copies of compressed files that it had saved (up to 256 MiB each), and hard links to files that a sync had replaced.
A clone filled neither, so the first edit of a compressed file was sent almost whole. Mounts and a proxy need a cache too.

## Design

- A *generation* is a numbered directory with one pack, for contents of up to 64 KiB, and one file for each larger content. It closes at 1/128 of the capacity, and the oldest is deleted whole.
- A *ledger* of their sizes is the only thing under a lock. Space is recorded before it is written, so a kill leaks nothing. A damaged ledger evicts everything. A wait for the lock ends after 250 ms, and only skips additions.
- The *index* is a sparse hash table of two million slots, used without a lock. A wrong slot is a miss, because the hash is taken of the bytes that the caller gets. So nothing is synced, and no command reads all entries.
- The capacity is the budget, or a quarter of the space that would be free without the cache, whichever is less. A download that finds the disk full empties the cache and is repeated.
- One command adds at most three quarters of the capacity. A clone of a terabyte would otherwise write a second terabyte, to keep its last 20 GiB. A content that is used in the oldest quarter is added again.
- A hit is a `lookup_only` entry of `/v1/read`, which passes the checks of a read for rights and purges. After any refusal the client sends the ordinary read, so errors do not depend on the cache.
- A save adds only compressed files, as before. A copy of any other file would take longer than the save of its small edit.

## Options

All times are of a development build on ext4, on a machine with a load of 40 to 130 on 32 cores, with alternating runs. Bytes are exact.

Storing 100,000 contents of 2 kB, with only the system calls, three runs:

| | kernel CPU, s | disk, MiB | kernel CPU to evict, s |
|---|--:|--:|--:|
| a file for each | 4.8 to 5.3 | 403 | 2.0 to 2.5 |
| packs and the index | 0.31 to 0.41 | 223 | 0.03 to 0.04 |

Eight large assets of 389 MB over loopback; the median seconds of wall time / CPU time:

| | clone | sync of one edit of each |
|---|--:|--:|
| 0.3.1, three runs | 0.21 / 0.97 | 0.22 / 1.06 |
| copy the complete output | 0.25 / 1.12 | 0.31 / 1.26 |
| 0.3.1, five runs | 0.27 / 0.92 | 0.24 / 0.99 |
| write both files during the rebuild (chosen) | 0.28 / 1.03 | 0.25 / 1.09 |
| second clone | 0.19 / 0.43, and 14 kB in place of 226 MB | |

I expected the copy to hide behind the output's writeback. But that has mostly ended with the rebuild, and the copy is one thread. So the complete output is copied only where that is a reflink, or the file is short.
These times omit the cache's later writeback, which doubles the bytes that the disk writes.

A clone of 100,000 files of 2 kB on ext4 took 13 to 19 s with 0.3.1, 10 to 14 s with an empty cache, and 12 to 19 s with a full one, with CPU times from 30 to 106 s for all: the creation of working files dominates, and noise hides the rest.
With the workspace on tmpfs it took 4.4 to 6.4 s against 4.7, 5.0 and 14.1 s (14.1 s also with the cache off, just before), and 11 s of CPU time against 11, 16 and 22 s. That excess is not explained; the threads may spin on the locks of the index and the pack.
A second clone of 20,000 files moved 13.7 MB, for files of 1 kB and of 9 kB alike: the listing and the lookups, and no content.

Not built:

- Pointers to working files in place of copies cost a first clone nothing. But they end with the workspace, which a build agent deletes, hold no base once the file is edited, and a read would defeat the watch for stale edits.
- Copying in the background after the file is installed has that last fault too.

## The first edit after a clone

kB on the wire. For uncompressed files, the gain is a signature that is made from the cached base, not downloaded.

| | PNG | EXR | PSD | zip | TGA | `.blend` | WAV | Unity |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 0.3.1 | 22,614 | 13,121 | 6,951 | 1,479 | 1,960 | 929 | 396 | 173 |
| with the cache | 656 | 1,297 | 2,064 | 486 | 652 | 520 | 229 | 26 |

## Reflinks

On XFS and btrfs images, three clones of a file of 24 MiB and the cache together took less than 1.5 times its size, and an edit in place reached no other copy (`tests/system/farms/test_reflinks.py`).

## What failed

The first repetition after a full disk ran only if emptying the cache freed something. But a concurrent addition had already shrunk it, after the download's failure, so the clone failed on a disk with room.

## Limits

- A purge does not reach the cache. A refused lookup removes a large content and the slot of a small one; otherwise the bytes stay until they are evicted.
- A clone that exceeds the capacity keeps what arrived first, not the compressed files, which gain most.
- The check for stale edits no longer has the replaced file for free. It reads one version from the cache and the others as deltas, or downloads one whole if the cache has none.
