# Exact deltas, one pass and few seeks on real-size files

Above 16 MiB a node either kept a client's block-level delta, which was up to 7 times what xdelta3 needs, or encoded the
content again in five passes. Figures are means per edit from `content_bench assets`, over 15 versions of seed 2.
All tuning was on seed 1.

## Refinement

The long copies of the client's delta stay. The gaps of a window are concatenated, as are the base ranges that continue the
copies around them, and the ordinary matcher runs on those two short strings. Every frame is written anew, so the test of
whether a client compressed its delta is gone; it had rejected the tiny delta of a one-byte edit.

| file | stored kB at 748b64b | client's upload | stored and sent now | xdelta3 | the same from a whole upload |
|---|--:|--:|--:|--:|--:|
| `.blend` | 851 | 776 | 118.5 | 120.1 | 98 |
| `.glb` | 1,159 | 1,044 | 82.2 | 240.6 | 130 |
| `.tga` | 1,607 | 1,901 | 234.5 | 331.7 | 238 |
| `.unity` | 30 | 30 | 5.5 | 5.1 | 7.4 |
| `.psd` | 2,614 | 6,755 | 687.5 | 751.4 | 720 |
| `.dds` | 162 | 622 | 88.6 | 83.5 | 88.6 |
| `.wav` | 280 | 224 | 224.2 | 273.6 | 224 |
| all | 6,702 | | 1,441 | 1,806 | |

Through the CLI on two sites, a change of all seven stored 1,439 kB and sent 1,445 kB; 748b64b stored 6,702 and sent 4,890.
Refinement and the [new base policy](../decisions/base-selection.md) reached xdelta3's total (1,839 against 1,830 kB on seed 1), and
[filters](../decisions/frame-filters.md) gave the rest. The six compressed files were within 1.10 times xdelta3 on seed 1 before token deltas.

Tried in the refinement, on six edits of seed 1:

| matching of the gaps | .glb kB | .tga | .psd |
|---|--:|--:|--:|
| only windows with dense edits are aligned | 74 | 230 | 717 |
| **all, after a trial of long gaps** | 72 | 226 | 686 |
| all, without a trial | 72 | 226 | 643 |
| no index where the copies on both sides share a diagonal | 63 | 221 | 686 |

I expected the last to be much faster. It was not measurably so, because decoding the frames costs more than matching, and it
would miss moved data. For whole uploads, a window is now tried once 1/32 of it is unmatched instead of 1/6. That took the
`.glb` from 304 to 121 kB; 1/16 gave 169. Aligning every window gives 73, but reads 2 MiB of the base for each.

## Reads in blocks

The codec read each window head and each frame by itself. Links are now read in blocks of 4 MiB, from a pool of 64 MiB. Blocks
belong to one opened link, so an insert never verifies against bytes that an earlier operation read.

| mean of the seven files | 748b64b | now |
|---|--:|--:|
| read calls of an insert at the origin | 1,740 | 13 |
| MB that it reads | 105 | 20 |
| read calls of a read | 679 | 13 |

My first pool evicted full blocks before short ones, since a read needs its deltas until the end. The deltas of idle cached
chains then filled it, and a read of the `.psd` made 283 calls. Plain LRU made 26. A limit of two loads for each block would
have left a cached chain with small reads forever, so a block may load again once half of it has been requested.

Cold, version 14 of 15, on a virtual disk capped at 150 IOPS and 200 MiB/s, with 128 KiB of read-ahead, 4 cores. These are
calls of the store, without a node. Ranges are of three runs. The roofline is the larger of the two caps' times, for one
request per link and per 4 MiB.

| file | depth; chain MB | read: requests; ms | insert: requests; ms | depth + 3 + one per 4 MiB | roofline ms | read at 748b64b |
|---|---|---|---|--:|--:|---|
| `.tga` | 13; 29.1 | 26-28; 166-187 | 22; 168-181 | 23 | 139 | 628-661; 5 s |
| `.blend` | 13; 7.0 | 22; 147-155 | 16; 102-128 | 18 | 100 | 295-309; 2 s |
| `.dds` | 13; 8.8 | 16; 127-160 | 17-24; 133-170 | 18 | 100 | 51-52; 318-327 ms |

The store makes 20, 15 and 15 read calls. In a separate probe the kernel split the first 4 MiB read of a file into 6 to 10
requests, and no later one. That fits the excess; no hint removed it ([large-nodes.md](large-nodes.md)).

## Time

Warm, 8 cores of an otherwise idle machine, ms, mean of the seven files (45 MB), range of three alternating runs.

| step | 748b64b | now |
|---|---|---|
| client: encode from a signature | 7.7-8.5 | 6.7-7.0 |
| origin: insert | 28.7-34.4 | 19.5-20.8 |
| replica: insert | 11.7-14.0 | 9.7-10.1 |
| signature, not cached | 8.6-9.4 | 9.4-10.0 |
| read in parts of 1 MiB | 11.3-12.3 | 13.3-13.6 |

The origin is slower where it used to keep the client's delta or now probes for compressed streams: 32 against 17 ms for the
`.blend`, and 21 against 11 for the `.dds`. A pass runs at 4.5 GB/s. BLAKE3 alone would allow about 50, so the floor is the
entropy decoder. In a profile of a pass over the `.psd`, the hash is 14%, the prefix sums 15%, copies and zeroing 9%, and most of
the rest Huffman decoding.

The client's scan of changed bytes fell from 3,946 to 1,880 profile samples with an unrolled rolling hash and a second probe of
its filter, which were measured only together. One thread now loads the next block while the others decode, and pool threads
reuse their part buffer; neither was measured alone.
