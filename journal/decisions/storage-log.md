# The log: torn tails, damage and large records

## Problem

After a crash, invalid bytes can be a torn tail, which must be cut off with everything behind it, or damage to synced
data, behind which everything must be kept. Cutting at the first bad byte loses acknowledged records. Skipping every bad
byte leaves holes in the unsynced tail, so a record can survive without one that it depends on.

## Choice

The first append after a sync says how far the log was synced, in 1 to 3 more bytes. Bad bytes below such a watermark are
damage. A commit record for each sync would do the same for 7 B a sync, out of 215 B a version. That left the last batch
unprotected, so a sync also writes a watermark frame behind the end, which the next append overwrites.

A large record first was to be a segment of its own. That needs its address before it is written, or else seals a small
segment for each large record. A separate file that a small record names leaves the log alone, and compaction moves only
the small record.

## What the tests found

`tests/log.rs` runs seeded histories on a disk that drops any subset of unsynced sectors and directory operations. The first
version looked right and had four faults, the last of them at seed 9,564:

1. A failed append renamed and then removed an attachment. A crash kept only the rename, and the file leaked.
2. The overwritable watermark frame has the size of an empty record. A crash kept the frame and the later records, so one
   record vanished from the middle.
3. A reopened log appended behind a seal whose successor was lost. Losing those appends then looked like a removed segment.
4. Recovery removed an attachment before the truncation of its record was durable. A second crash brought the record back.

Two more were found later by other means, because this test did not yet remove segments or
start scans inside damage:

5. A crash lost the watermark frame after a compaction, and recovery took live attachments for orphans. A removed segment now
   counts as proof of a sync.
6. A feed cursor inside a run of damaged records was taken for a stale cursor, and the records were skipped without an error.

The test now removes segments too, and passed 100,000 seeds. The catalog's crash test passed 4,000 seeds, the index's
1,000, and 40,000 seeds of mutations behind valid checksums gave no panic.

## Zeros ahead of the end

An `fdatasync` after an append also writes the file's inode. For 1,000 writes of 1,000 bytes on ext4:

| | time per sync, µs | CPU per sync, µs |
|---|---|---|
| appending | 585 | 159 |
| overwriting zeros | 379 | 95 |

A save waits for four syncs in series, and on the separate machines the two cases took 2.4 and 1.0 ms.
`fallocate` was not used, because the first write to an unwritten extent changes metadata too. So a short
append that extends the file is followed by 128 KiB of real zeros. The format is unchanged, since recovery already cut off
whatever follows the last valid frame. The seal removes the zeros, or they would look like damage once the next
segment is gone. The share of syncs in a save's CPU fell from 9.7% to 7.1%, at 2,000 and 2,500 saves/s.
