# Cached heads

**Problem.** In 49ab8a7 every site rebuilt the base of an edit from its chain, and the cache kept nothing above 16 MiB. The three
holders spent 0.7 to 0.8 s of CPU time on a save whose three hash passes take 24 ms.

**Decision.** An insert rebuilds its content into one buffer, hashes each MiB while it is in the processor's cache, and leaves the buffer
in the node's cache in place of the base. The next insert applies its delta to that buffer, and reads and checksums the links on its own
thread meanwhile. All disks and components of a node share that cache. `docs/contributor/protocol.md` has the rules.

## Measured

CPU ms for one workspace `save` of an edit, on nine nodes of one machine, 80 ms and 200 Mbit/s apart, with eight threads in each pool and
no background work. The machine had a load of 50 to 180 on 32 cores. So each figure is one run with about 15% of noise, and no wait is
reported. A node's figure includes about 45 ms that a tiny save costs too.

| all nodes, seed 1, seven edits | 49ab8a7 | final, with a cache of 64 MiB | final |
|---|--:|--:|--:|
| `.psd` | 991 | 996 | 384 |
| `.tga` | 389 | 381 | 234 |
| `.blend` | 410 | 409 | 249 |
| `.wav` | 249 | 273 | 141 |
| `.exr` | 2,043 | 2,134 | 869 |
| `.fbx` | 1,446 | 1,500 | 803 |
| `.png` | 874 | 1,256 | 860 |
| `.zip` | 1,059 | 483 | 237 |
| mean of the 13 files | 779 | 736 | 389 |
| stored kB for an edit | 479 | 450 | 450 |

The middle column keeps no head above 16 MiB, so the last two differ by the cache alone, which also holds the tokens of heads.

| seed 8127, not tuned on, four edits | 49ab8a7 | final | goal |
|---|--:|--:|--:|
| all nodes, mean | 727 | 404 | 250 |
| of the seven files without compressed streams | 356 | 202 | |
| of the other six | 1,160 | 640 | |
| the client, mean | 483 | 293 | half |
| all nodes, the first edit after every node has restarted | 792 | 1,188 | |
| all nodes, a change of 39 files (1.5 GB), s | 32.8 | 18.8 | 12.5 |
| its client, s | 7.8 | 5.2 | |

Both goals are missed, by the compressed files. The largest cost of such an insert is now the entropy coding that restores the changed
pieces, at each of three sites; invariant 1 needs it. The client tokenizes both versions, in about 120 to 160 MB of new pages. For a
`.tga`, BLAKE3 is 12% of the nodes' time, the copy 10%, the checksums of the links 11%, and thread switches 14%.

A cold base costs more CPU time than before. The preload rebuilds and hashes the base, and two new buffers are faulted in. It runs while
the client encodes, so it should shorten the wait, but that was not measured.

## Page faults

With cached heads alone, the nodes' time for a `.psd` fell only to between 490 and 760 ms, of which 30% was the kernel clearing and mapping pages.

| attempt | MB that the nodes fault in for a `.psd` edit |
|---|--:|
| jemalloc keeps large blocks (`oversize_threshold:0`) | 122 to 320 |
| the same with one arena | 105 to 301 |
| a pool of the buffers of replaced heads | 12 to 19 |

The pool took the nodes from 649 to 491 ms for the `.psd`, and from 391 to 269 for the `.blend`. It takes an eighth of the cache's budget, and
needs no uninitialized memory, which the first version used. The first edit of a file still faults in one buffer at each site.

jemalloc zeroes a reused block with `madvise`, so every `vec![0; 1 << 20]` faulted again. The allocator now writes the zeros up to 4 MiB.
That was not measured by itself; with it, the client's time for the plain files moved by less than the noise.

## Options that lost

- **A head as parts of 1 MiB** could share unchanged parts with its base. But most formats shift their bytes, the codec's fast paths need one
  slice, and a hash covers only the whole. Not built.
- **Caching only bytes** first made compressed files slower (`.png` 874 to 1,316 ms), because the insert had kept the tokens of its base. It
  needed the conversion of changed pieces only, and then their cached tokens.
- **One cache for each disk**, as before, gives each of twelve disks 32 MiB. The opened chains and the read-ahead blocks are still per disk,
  because they hold its files.

A cached base hides what a read of the chain would decode. So a delta whose copies touch more than a sixteenth of a read's limit is verified
from the disk. The links' shares are taken to add up, which is an argument and no proof.

## The memory of jobs

100 concurrent edits of 1.9 MB gzip files took 4,317 MiB on one node, because jobs under 2 MiB had no queue and none was weighed. Now each waits
for an estimate of its memory, and the peak is 1,226 MiB. The worst case for every job, 24 times its size, would have let one job of 16 MiB run
at a time, so only the bytes that a client has edited count that much. Refusing instead of waiting would have made a large change retry.
