# Converting only the streams that changed

## Problem

Every step of a token delta worked on the whole file. The client scanned both versions and encoded a plain delta that it discarded, and each site
tokenized the base and restored the target. One edited entry of a 1.95 GB zip cost the nodes 88 CPU-seconds. A prototype that listed only the changed
streams was fast at depth 1, but its links had different layouts, so a read restored and tokenized the same stream at every link.

All times below are CPU times on a machine with a load of 70 to 140 on 32 threads, where they vary by 30%. Old and new ran at the same time.

## Design

The format did not change: a layout could always leave streams out. So 0.2.0 reads the new deltas, and they mix with its own.

**One fold for all links.** Runs are gone. A fragment of a base's piece follows that piece down through the links that copy it whole, and continues in the
tokens of the link that made it. At depth 16, with eight threads, a read of the FBX restored 16.47 MB of 16.47 distinct, and tokenized 15.73 of 15.51.

**Equal cuts.** That needs the same pieces in every version, whoever encodes it.

| option | why not |
|---|---|
| keep an index of pieces with each base | a node has none for a first version, and scanning 2 GB takes 10 s |
| cut every 384 KiB from the start of the stream | a PNG would be scanned serially |
| a piece for each block | about 5% more bytes, estimated |
| let the reader join different cuts | the token of a PNG separator depends on where its piece starts |
| cut where a hash of the last bits says so | built |

Pieces that share a byte spoil this: an edit of the second changes the last byte of the first. So a block that ends on a byte boundary almost always ends
a piece, and a delta starts only at such a cut. The same cuts can be found backwards, one byte at a time, so the encoder needs no index at all.

**Finding the changes.** The first stage of the matcher gives the long copies. Only the ranges between them are scanned, on both sides, and matched as two excerpts.

## Results

Seed 2, which nothing was tuned on. Means of seven edits with `token_benchmark`; each cell is 0.2.0, then now.

| | PNG | EXR | TIFF | FBX | zip | `.blend` | sum |
|---|--:|--:|--:|--:|--:|--:|--:|
| delta, kB | 904, 792 | 1,541, 1,465 | 1,762, 1,344 | 938, 921 | 559, 506 | 187, 184 | 5,891, 5,212 |
| encode, ms | 348, 249 | 933, 273 | 330, 141 | 685, 323 | 383, 52 | 278, 96 | 2,957, 1,134 |
| apply, ms | 174, 135 | 480, 121 | 190, 61 | 284, 123 | 266, 22 | 214, 51 | 1,608, 513 |
| read at depth 7, ms | 231, 207 | 653, 481 | 260, 251 | 415, 314 | 274, 90 | 233, 91 | 2,066, 1,434 |

A 10 MB tar of real assets, as gzip, pigz, libdeflate, rsyncable gzip, fixed codes, Zstandard 3 and 9, and a zip by 7z: 3,023 to 2,952 kB, and 461 to 192 ms
to apply. Encoding took as long as before for Zstandard, and 1.8 times as long for the fixed codes; those two exposed the second failure below.

Whole commands on three sites, mean of the 13 files and five edits. These include the cached heads and the other changes to the save path.

| CPU ms | 0.2.0 | now | goal |
|---|--:|--:|--:|
| all nodes, for a save | 700 | 267 | 250 |
| the saving client | 492 | 254 | half |
| the syncing client | 273 | 185 | half |
| all nodes, for one entry of a 2.0 GB zip | | 4,400 to 5,400; once 7,500 | 6,000 |

An uncached read at depth 16 misses its limit for four of the six files. This is one `curl` over HTTP from a node that has just started, on eight cores
of a quiet machine, with seed 3. The figures are ms, medians of three alternating runs:

| | PNG | EXR | TIFF | FBX | zip | `.blend` |
|---|--:|--:|--:|--:|--:|--:|
| limit | 93 | 160 | 98 | 108 | 115 | 72 |
| 0.2.0 | 90 | 197 | 111 | 202 | 111 | 90 |
| now | 102 | 185 | 114 | 181 | 89 | 70 |

After 16 edits 94 to 96% of an image has been converted, so this design gains nothing there, and the PNG is slower. The CPU time of these reads, divided by eight, is
35 to 85 ms, so the read keeps under half of the cores busy. I suspect its first part, which is read alone, and its window of eight parts in order. Neither was tried.
The FBX also parses each window of instructions three times, because 39 MB of them pass through a cache of 20 MiB.

| later change, by itself | gain |
|---|---|
| prefer the diagonal of the next copy among duplicates | FBX: 1,677 to 1,141 kB, and 249 to 178 pieces |
| take a window's position from a long copy, not the last | FBX: 1,141 to 968 kB |
| twice the slots in the aligner's index | 7.5% fewer bytes, but more cache misses |
| fingerprints in those slots | 25% of the matcher's time, and the same bytes |
| for tokens, a margin of 128 KiB and a first step of 2 | 15% more of it, and 1% fewer bytes |
| a bit filter before the first stage's hash | that loop fell from 6.8 to 3.1% of a profile, on slightly different files |
| nodes keep a head's tokens, by the digest of each piece | no tokenizing for PNG and FBX, which is about half of applying them, also after a preload; not timed alone |
| fold the input of pieces 1 MiB at a time | within the noise |

## What failed

- The search for a restart point took random bytes for a stream with fixed codes, and the edit became a plain delta of 2.6 MB. The test of a plausible start now covers every such block.
- A tar.zst stores a PNG as it is, and the search took that stream for the outer one: 2,540 kB in place of 450. Only the untuned formats showed it. If compressed
  bytes remain, the scan now starts again from 64 times their length further back.
- Decoding a block in three speculative lanes, to hide the latency of the table, was 10% slower, and equal with BMI2 (`experiments/deflate-lanes`). It was only measured
  with all hardware threads busy, and may gain on idle cores. Building everything for x86-64-v3 gained nothing again.
- A step of the aligner that grows twice as fast visits 19% fewer positions and costs 8% more bytes.

## What is left

For the EXR, page faults and reads of the files are a quarter of the saving client's time, and with the output's allocation 40% of the syncing client's. The plain
files, which convert nothing, cost the syncing client as much as before. Keeping tokens beside the client's copy would save one tokenizing, about a seventh of a
PNG's save by estimate, for 1.6 times more bytes to write; it was not built. In a profile of the plain files, matching, refining and signatures were
about 5% of the samples, and the hash 8%, so they were left alone.

## The deep read again

At 0a756f3, as above, but on a shared machine and at depth 14, since the fresh seed has 15 versions. Medians of three, in ms:

| | PNG | EXR | TIFF | FBX | zip | `.blend` |
|---|--:|--:|--:|--:|--:|--:|
| limit | 92 | 162 | 96 | 107 | 115 | 72 |
| read | **104** | **185** | **103** | **157** | 75 | **75** |
| roofline: the node's CPU time / 8 | 64 | 128 | 64 | 110 | 38 | 28 |

The suspicion of the window was wrong: with 16 parts in flight, the six reads of the tuning seed took 842 and 839 ms in all, against 846 and 839. The read needs less work.
Of the EXR's, a third is conversion and 18% page faults. Of the FBX's, a third is parsing and folding instructions, and its CPU time alone exceeds the limit.
