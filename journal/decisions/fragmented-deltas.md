# Saving every valid file, in bounded memory

## Problem

A 104 MB zip whose entries changed their order was refused for good. Its parent was a token delta, so each scattered copy converted a segment
of 128 KiB, and the verification passed its work limit. The limit was a refusal, and applied only to clients: a replica stored any delta, however slow to read.

100 concurrent saves of 1.9 MB gzip files took 4 GiB, because their tokens are 20 times as large and nothing counted them.

## The work limit

| option | result |
|---|---|
| raise the limit | reads stay quadratic |
| convert only changed pieces, each alone | removes this case: the zip's unchanged entries are bytes. Shuffled records of a compressible file still decode a frame each |
| over the limit, copy the base to a temporary file, apply the delta to that, and store a snapshot | built, for every origin. Both steps are linear. For a token delta the copy is the base's token form |

With the fallback the limit no longer refuses anything, so it fell from 256 to 32 times the size.

My first version took the work that the verification had measured. Its test failed: 24 threads read neighboring frames at the same time, and
shared them through the cache. The same delta would have been a snapshot on a small node and a slow chain on a large one. A cached head hides the work
altogether. So the insert now traces the instructions as if no window had a cache. That costs as much as a fold, and is done only if the new link alone
touches more than a sixteenth of the limit in frames of its base. Links that each stay below that can still multiply their scatter; nothing checks those.

## Memory

| option | result |
|---|---|
| a figure by size, for admission | up to 640 MB for a file of 31 MB, which is mostly not compressed |
| fall back to a plain delta when memory is short | the stored bytes would depend on the load |
| scans wait for a reservation, and reads share one cache | built |

A scan reserves for the worst case of the ranges that it will read, and shrinks that to the tokens that it found. The 100 saves then took 1.3 GiB,
with `request_memory_bytes` at 2 GiB. The job queues later got an estimate of their own, so a save is now counted by both.
