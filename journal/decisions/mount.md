# A read-only mount that the kernel serves by itself

## Problem

A build agent downloaded a whole tree, although a build reads a small part. Lore's FUSE workspace mounted 100,000 files in 0.25 s, and read 5,000 small ones in 5.5 s, and again in 2.1 times the local disk's time.

## Design

- **An inode never changes its content.** An update gives a changed file a new inode and invalidates its name. So the kernel caches names, absences, attributes, listings and pages without a time limit, and an open file needs no special case.
- **No requests for `open`.** After one `ENOSYS` the kernel opens files by itself. A failed fetch therefore fails the read, not the open. A conflict fails the lookup, because a file of size 0 would never be read.
- **Times.** Every file has the mount's time, and an update gives its own to the files of the difference, listed or not. A version's time would be wrong for `make` after a step back, or for a change that was saved during the last build. An update returns only after the kernel's coarse file clock has reached its time.
- **An update** fetches the difference and the new listings of the affected directories that are in memory, and then switches under one lock. Offsets of `readdir` are inode numbers, which only grow, so a concurrent enumeration keeps its place. The request is an ioctl on the directory: no socket, and the kernel names the caller.
- **Files of up to 1 MiB** are checked and held in memory, so they need no disk. **Larger ones** are downloaded, renamed into the cache and kept open. Their check also records a checksum of each 64 KiB, so damage afterwards causes another download.
- **A killed mount stays** and gives errors. With `auto_unmount` it would become an empty directory, which a build takes for a tree.

## Figures

`deltastore-bench mount --sites 2 --large-mib 512`: five million files, six nodes on tmpfs, the cache and the local copy on ext4. It was a development build, on 32 cores with a load of 70 to 120, so the ranges are mostly scheduling.

| | no `open` requests (chosen), 9 runs | `--passthrough`, 3 runs | goal |
|---|--:|--:|--:|
| mount and read a file six directories deep, s | 0.05 to 0.10 | 0.08 to 0.10 | 0.12 |
| 5,000 small files, cold, s | 0.51 to 1.20, and once 1.97 | 0.67 to 1.03 | 1.4 |
| the same again / local disk | 1.24 to 1.38 | 3.1 to 3.2 | 1.3 |
| a large file again / local disk | 1.9 to 5.7 | 0.95 to 1.03 | 1.1 |
| a large file, cold, MB/s | 110 to 470 | 440 to 600 | |

The kernel decides for the whole connection whether it sends `open`, and passthrough needs that request. So no one mount meets both goals for repeated reads. Builds open far more small files than they read large ones twice, and passthrough needs root and bypasses the checksums, so it is a switch.

I expected a large file in the FUSE page cache to equal the local disk. It makes no request, but it is read at 2.4 to 3.7 GB/s, like tmpfs, where ext4 gave 11 to 15 GB/s. A quarter of the time was the lookup of pages, so the cause is probably that only ext4 has large folios.

## Prefetching, step by step

| | 5,000 small files in 100 directories, s | walk of 81,920 files in 4,681 directories, s |
|---|--:|--:|
| none (estimated from 3 to 7 ms for a scattered file with its listing) | over 10 | |
| a window of siblings that grows by 16 files with each read | 1.8 and 2.8, with an older listing request | 19 |
| the next directories, once most of one has been read | 0.5 to 1.2 | |
| the next listings, once a directory and its parent are enumerated | | 4.8 to 7.3 |

Lore listed its 100,000 files in 2.4 s, with another shape of tree. One recursive request in place of a listing for each directory would be the next step.
An update of one file took 0.04 s, and one that removed 208,584 files 6.1 s. A listed file takes about 450 bytes, until the kernel forgets its directory.

## What failed

- The window waited until half of it was unrequested, so the last 60 files of a large directory were fetched one by one. A test that counts batches found that.
- A file that was prefetched before its token's revocation could be read for the first time at any later time. Prefetched files now expire after 5 s.
- Listings name only a number. After a restore had reused it, a mount would have mixed two trees. It now compares the log's digest, at most once a second.

## Limits

- Spellings and the write bits of lockable files at first differed from a clone's; see [that bug](../bugs/clients/mount-differs-from-clone.md). An overlay copies the mode, so a build must `chmod` such a file, as in a workspace.
- Passthrough by size cannot give one default for both goals. It is already only for large files; the cost to small ones is the `open` request, which the kernel sends for all files or for none.
- The first byte of a large file waits for all of it, and for a second pass that computes the checksums.
- overlayfs allows no change of its lower layer, so it must be unmounted during an update.
