# The stages of a whole save

## Problem

Under the standard load the p99 of a save's wait / limit was 1.6, from edits of compressed files. The goal is 1.

## Method, and what it cannot show

Whole `save --trust-parents` commands on eight cores, three sites of one node on sixteen others, 80 ms, 1 Gbit/s and tmpfs. Edits 4 to 8 of each history, each at another site than the last, so
every base is cold. Medians of five, from marks in the code. The machine had a load of 65 to 120 on 32 threads, and a raised scheduling weight did not hide that: in one save the holder's workers
were runnable for 1,048 ms without a core, and ran on three to five. **So waits are upper bounds with about 30 ms of noise, and the standard load was not run.** The new binary had `opt-level=1` outside the codec.

## Stages

In ms, after all changes below. The roofline is 82 ms of network, two passes that read and hash at 0.45 ms/MB, and for a compressed file two decodings at 3.7 and a restore at 1.4 ms/MB, all on eight cores.
It takes every stream as changed, which holds for the PNG and the FBX.

| | start, hash, plain delta | token delta | holder | other site | end | total | before | limit | roofline | client's CPU | holder's CPU |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| FBX | 31 | 127 | 32 | 86 | 13 | **289** | 293 | 243 | 116 | 559 | 510 |
| PNG | 24 | 79 | 31 | 87 | 11 | **232** | 277 | 214 | 107 | 474 | 450 |
| zstd `.blend` | 21 | 41 | 32 | 84 | 10 | **188** | 221 | 174 | 95 | 194 | 200 |
| TIFF | 20 | 47 | 32 | 86 | 9 | 194 | 227 | 221 | 109 | 283 | 370 |
| EXR | 30 | 74 | 74 | 87 | 18 | 283 | 300 | 352 | 149 | 498 | 700 |
| zip | 26 | 32 | 26 | 85 | 10 | 179 | 178 | 258 | 121 | 202 | 230 |
| DDS | 22 | | 15 | 84 | 8 | 129 | 133 | 175 | 83 | 57 | 30 |
| GLB | 30 | | 17 | 84 | 8 | 139 | 146 | 213 | 84 | 84 | 50 |
| WAV | 28 | | 21 | 86 | 10 | 145 | 138 | 252 | 85 | 75 | 50 |
| Unity scene | 23 | | 11 | 84 | 7 | 125 | 127 | 224 | 85 | 59 | 50 |
| TGA | 38 | | 24 | 90 | 13 | 165 | 154 | 331 | 88 | 119 | 80 |
| `.blend` | 65 | | 46 | 85 | 11 | 207 | 205 | 422 | 90 | 191 | 140 |
| PSD | 64 | | 64 | 83 | 18 | 229 | 237 | 551 | 94 | 227 | 210 |
| a level of 1 MB | 21 | | 15 | 86 | 5 | 127 | 135 | 133 | 82 | 40 | 30 |
| 100 bytes | 11 | | 4 | 83 | 6 | 104 | 100 | 130 | 82 | 23 | 10 |

Three alternating runs of the compressed files, before and after:

| | FBX | PNG | zstd `.blend` | TIFF | EXR | zip |
|---|---|---|---|---|---|---|
| wait before | 293, 298, 315 | 277, 289, 283 | 221, 208, 207 | 227, 218, 233 | 300, 337, 379 | 178, 182, 196 |
| wait after | 289, 275, 256 | 232, 267, 233 | 188, 196, 189 | 194, 208, 266 | 283, 294, 335 | 179, 168, 178 |
| holder's CPU, median | 670, 510 | 540, 460 | 220, 210 | 410, 370 | 900, 890 | 200, 190 |
| client's CPU, median | 546, 559 | 456, 474 | 241, 194 | 325, 283 | 573, 556 | 191, 206 |

So the wait fell by about a tenth, **three files still miss at the median**, and the client's CPU time did not fall beyond the noise for the two worst.

## Each change

| change | gain |
|---|---|
| [AVX-512 restore](vector-restore.md) | 3.3 times that step |
| A read of a token chain is cut at pieces, into steps of 256 KiB of tokens. A part of 1 MiB took up to 35 ms, and an arriving delta waited twice for its slowest. | with the row above and the next: from the last byte to the insert, 58 to 36 ms for the EXR and 32 to 19 for the PNG |
| The trace of a read's work merges near fragments, and marks units in an array. A long delta's checksums are checked in parallel. | not timed alone. The trace still takes 50 to 100 CPU ms at depth 10, mostly to parse |
| Tokens are aligned in parallel sections of 128 KiB with margins of 32. The matcher borrows tokens, and a scan removes PNG separators in place. | the encoder alone, means of eight edits: PNG 91 to 77 ms, FBX 121 to 109, EXR 105 to 77, `.blend` 74 to 47; 7% less CPU time and 18 MB fewer faults; 0.7% fewer bytes in all, but 3.8% more for the FBX |
| The token delta starts before the hash, and the test for streams tries 64 KiB first. | the first stage starts at 11 ms in place of 25, but then shares the cores: the scan starts 0 to 8 ms earlier |
| The base's links are checked beside the arriving delta's rebuild, not inside its first batch. A cold preload prepares no second buffer. | within the noise |
| The search for a restart point ends at a Zstandard frame. | it was 12 of the `.blend`'s 240 CPU ms; not timed alone |
| A plain window's gaps are aligned in parallel, in groups of 64 KiB. | 214 edits of 0.4 to 1.5 MB: the slowest 28 to 15 ms, the p90 10.9 to 8.8, for 8% more CPU time and the same bytes |
| The client keeps signatures from 256 KiB on, not from 4 MiB. | one serial request and its connection |
| A change of up to 16 large files and 512 MiB caches its new compressed files, and no copy delays a commit. | their first edit had no base. Without one, a PNG took 342 ms and an FBX 553 |
| The prefix sums of filtered frames have a constant length. A bounds check had left 128 of each 2,048 bytes to a scalar loop. | a PSD at depth 10: 282 to 250 CPU ms |
| A snapshot's push to the third site yields from its first chunk, and a primary push starts with the window that was last measured. | first versions, two runs: PNG 395, 409 to 323, 352 ms; EXR 669, 665 to 619, 610; TIFF 406, 385 to 517, 353 |

The last change has a cost. The third site's copy now follows the acknowledgement, so a first version that starts within about 300 ms shares the link with it: an FBX then took 518 to 562 ms
against 376 to 443. In those runs the third site's push also began with a measured window, which defeats its yielding and probably explains the 517. That was removed and not timed again.

## Traces at full size

Three sites of twelve nodes at 500 saves a second, with only the first four rows above. The slowest saves took five times their limit, in two ways:

- The holder's job waited up to 750 ms for the preload of a cold base. A client's hint ran as repair, whose steps are due up to 2 s later than a save's. It still waits in the queue of repair, but its steps are now those
  of a save. **Not timed**, since it shows only on a saturated node.
- A compressed file without a cached base took 400 to 800 ms to upload whole. That remains after an eviction from the client's cache.

## What failed

| attempt | result |
|---|---|
| BMI2 in the deflate decoder; tables of 10 or 12 bits | nothing. It takes about 10 cycles for each entry, the latency of its table, also beside a busy sibling |
| mapping the cached base | 20 of 450 CPU ms, for a SIGBUS on a bad sector |
| a first step of 3 or 7 in the search for long copies | no time, and up to 8% more bytes |
| sections of 64 or 32 KiB; margins of 16 | 2 to 15% more bytes, no time |
| huge pages for the whole command | 20 to 75 ms less kernel time for the PNG, and 7 more for a tiny save. This virtual machine returns free 2 MiB blocks to its host, so a new one costs 0.8 to 1.5 ms/MB like small pages, and a reused one 0.08 |

I expected the copies and page faults to be half of the client's time and easy to remove. Of the PNG's 115 MB, half are the tokens, and the rest are buffers of ten threads.

## Not built

- **The rebuild beside the round trip.** No record may precede it, and a site that rebuilds in the first holder's place has the same tail, 40 ms later. A tentative record would change the catalog's protocol for 30 ms.
- **Layouts at the end of a token delta**, so that the scan overlaps too. The holder already keeps up with the match; the client's 80 to 130 ms would remain.
- **The base's tokens in the client's cache** save one decoding, about 110 CPU ms of the PNG's, but not after a sync. A quarter of the saves follow one, so the p99 would stay.
- **Byte-level deltas of uncompressed files at the client.** Those saves take 0.4 to 0.75 of their limit. It needs a copy of each file, and replaces two rebuilds by a cold deferred one.

## What stands in the way

For the PNG, 105 of the client's 500 CPU ms decode, 215 are the kernel's faults and reads, and about 70 match. On eight shared cores that alone is half of what the limit leaves after the round trip. It takes a decoder that
interleaves two chunks, and a scan and match in lockstep that retains few tokens, or else an agent that encodes when the editor writes.

The nodes' CPU time was not measured again; the goal of 10 ms/MB is not shown. A profile of the old code under a quarter of the standard load, on a starved machine, was flat: level 16 of Zstandard 14%, page faults
and zeroing about 10%, restore 6%, copies 9%, decoding 5%, BLAKE3 4%, prefix sums 2.4%. The changes above remove about 6% by those shares. Recompression is the largest item, and every site repeats it.
