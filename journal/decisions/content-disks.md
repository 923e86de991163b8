# Several content disks in one node

A node had one directory, so the manual asked for RAID, and a lost volume meant 50 TB over the WAN. The catalog and the
indexes shared their seeks with the contents.

## Options

Only the chosen design was built. The others were compared on paper.

| option | against it |
|---|---|
| one node process for each disk | 12 times the peers, ports and certificates, and a membership change for every disk |
| one store whose segments are spread over the disks | A chain of depth 6 loses a link with 46% of failures of one disk in 12, and one `fsync` waits for all disks. |
| one store for each disk, keys by a fixed hash | An added disk must be filled by moving a thirteenth of the node, a replaced one moves its share twice, and a full disk needs exceptions anyway. |
| one store for each disk, and a table of keys | The table can be lost or rolled back apart from the disks that it describes. |
| **one store for each disk, and lookups that ask every index** | 13 filter probes for a lookup. A key can be on two disks. Old files never move to a new disk. |

With the last, the disks are the only record of where a content is, so swapped, stale and returning disks need no special case
beyond their index.

A term for each disk would spare the saves in flight on the other disks one repetition. But it changes receipts and audits,
whose rules took the simulation to get right, for an event that happens a few times a year. So any change of the set of disks
counts as a restart of the content store.

## What needed care

- **An index on another device than its log.** They can be rolled back separately. Session numbers catch different histories.
  Within one session, a log that ends before its index is detected by its length, but the zeros that make small syncs faster
  would hide that. Content disks therefore get no padding. What that costs small saves was not measured.
- **The follower's cursors** claim that the node has everything before them, which is a claim about a set of disks. They are
  stored on all of them, and count only if all agree. A power cut between two of those syncs costs a scan of the catalog.
- **The order of invalidation.** If the incarnation changed just before or just after a disk left the set, an insert on that disk
  could be followed by a sync of the remaining ones and a valid receipt. Both now happen under one lock.
- **Job queues.** An insert syncs its attachment while it holds one of 4 or 8 permits, so a hung disk would have stopped all
  large saves. The permit is released before the `fsync`. Small contents leave the async threads for the same reason.
- **A paused process** must not find all of its probes timed out, so the timeout counts wake-ups, not time.
- **An unmounted volume looks like a new disk.** Only a mount point, or a directory with a label, is ever written to.

## What a failure moves

Two sites of one node, one of them with 12 tmpfs mounts. It held 125 files with 1,369 versions: up to 30 of each file of the small
corpus, and 5 of each real-size file. That is 367.5 MB stored, for 2,799 MB of full copies. Disks were removed one after another
with `umount -l` while the node ran. WAN bytes are those of both directions until `pending_replication` was 0. Commit: "Store contents on
several disks in one node".

| event | stored on that disk, MB | its full copies, MB | WAN, MB |
|---|--:|--:|--:|
| first disk lost | 113.58 | 927.9 | 113.82 |
| second | 37.34 | 247.6 | 37.44 |
| third | 3.10 | 38.2 | 2.91 |
| a 13th disk added | | | 0.003 |
| the three replaced with empty ones | | | 0.006 |

Nothing moved between disks, the three mount points stayed empty, and every version was then read with the other site killed.
`tests/acceptance/test_server_disks.py` repeats this with synthetic files.

## Planted bugs

| bug | seeds of 200 | scenarios |
|---|--:|--:|
| a disk leaves service without a new term and an audit | 1 | 2 |
| a receipt syncs only the data directory | 11 | 6 |

## Left open

- A working disk cannot be drained inside the node. Removing it fetches its share over the WAN.
- A job that is blocked in the kernel on a hung disk keeps its thread until the kernel gives up. If it is blocked in a read or a
  write, it also keeps its permit. If it is a repair, its batch waits.
- Saves of the files on a hung disk wait, or go to a fallback holder, until `disk_timeout_s` has passed.
- The caches are divided by the number of disks, so one popular file gets a twelfth of the store's cache.
- A key stays on two disks if neither has all of its contents.
