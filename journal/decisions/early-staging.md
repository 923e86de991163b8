# Staging an edit during its check

**Problem.** An upload began when the [check for stale edits](cheaper-stale-check.md) had ended, although its delta was often complete long before. The request then took 108 to 175 ms, of which a commit alone takes 84 to 87.
The rest is the holder's rebuild, and the client was idle for it.

**Decision.** If a delta is complete while the check still runs, the client stages all edits of the change. The receipts go to the file from which an interrupted save resumes, so the save itself only commits.
A check that ends first leaves a single file its one request, which is sent while it is encoded.

This was rejected earlier, by the reasoning that the other site's rebuild would follow the local one. It does not: a staged delta of a content of 256 KiB or more is pushed at once, with its [confirmation](one-rebuild.md).

Traces of development builds, from the end of the check to the reply: 155 to 95 ms for the FBX, and 147 to 89 for a change of three files and 53 MB.

## Whole saves, with the cheaper check

Wall ms from `experiments/save-stages/measure_saves.py`, 29cb0e52 and 5ef58526 alternately. The first three files are of release builds on an idle AMD EPYC, and that PNG is of a new seed.
The others are of development builds on a busy Intel Xeon, whose check is not fully optimized. The standard load was not run.
**The columns after a sync include [shortcuts that were since removed](cheaper-stale-check.md#shortcuts-that-were-removed), so they overstate the gain.** They were not measured again.

| | limit | edit: before | now | one sync: before | now | four syncs: before | now |
|---|--:|---|---|---|---|---|---|
| PNG, 22 MB | 222 | 206, 203, 228 | 213, 217, 231 | 277, 265, 273 | 219, 234, 229 | 337, 338, 385 | 220, 197, 212 |
| gzip `.blend`, 1.4 MB | 137 | 131, 135, 134 | 136, 140, 137 | 168, 164, 168 | 150, 152, 148 | | |
| a level of 1.5 MB | 137 | 104, 103, 102 | 102, 103, 104 | 172, 180, 176 | 138, 146, 150 | 119, 117, 118 | 115, 117, 123 |
| FBX, 28 MB | 250 | 336, 349 | 309, 364 | 641, 569 | 485, 468 | 924, 877 | 904, 816 |
| zstd `.blend`, 11 MB | 175 | 214, 246 | 252, 235 | 358, 413 | 295, 287 | 557, 664 | 449, 524 |
| glTF, zip and a level | 350 | 263, 217 | 236, 230 | 344, 332 | 267, 271 | 490, 474 | 356, 378 |

**The release builds' edits of compressed files without a check were 3 to 14 ms slower in all six pairs.** The cause was not found. The encoder alone shows no such difference, and the new build always ran second.

| option | why not |
|---|---|
| Withhold the end of the one request | The pending save would have to be recorded before the verdict, and a later command would send it unchecked. |
| Stage new files too | Their bases are chosen after the check. A change with a new file, a copy or over 32 files is not staged early, since those uploads would wait for the others. |
| Stage a file that has no delta | A refusal would waste an upload of any size. |

**Cost.** A refused save can leave its deltas at the sites, as one that a lock refuses does. No version names them. `--trust-parents` then commits the same receipts.

## Other changes to a save

| change | gain |
|---|---|
| The matcher reads a file in blocks of 2 KiB, which double while the reads are sequential. | A gzip file of 6 MB had 11,000 reads of 32 KiB, or 361 MB and a sixth of the encoder's CPU time. CPU ms of the encoder, medians of seven: 300 to 268. FBX 686 to 701, PNG 491 to 498, zstd `.blend` 200 to 189, all within their ranges. |
| The locks of the saved and of the held files are listed once. | 8 locked files: 9 requests in place of 17. Counted from the code. A limit of three at a time [cost round trips](../bugs/workspace/save-waits-for-lock-listings.md), and was removed. |
| A change of several files frees its pages during its commit. | Its exit had taken up to 28 ms. Not timed alone. |
| The roots of a selection take one pass, and the inputs of a large change are examined in parallel. | A first save of 100,000 files, one run of development builds: from its hashing to its first upload, 3.6 to 2.0 s. The whole took 18.5 and 18.0 s, of which staging has 4 to 5 and the commit 9. |

## Did the fixes after 0.4.0 add a step?

No. Traces of 0.4.0 and of d2b32120 on three sites of three nodes have the same requests and calls for a small edit, a large one and a change of three files, with and without a check.
They differ only in the number of pushed chunks and of repeated confirmations, which depend on timing. A save's handlers gained one step, which runs only for a user under a path rule. The replayed saves' 6% remain unexplained.
