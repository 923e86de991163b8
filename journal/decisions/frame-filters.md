# Filters for arrays of pixels, samples and vertices

At 15 versions a file, first copies are most of what is stored once the deltas are small. Zstandard took the seven
uncompressed real-size files only from 313 to 204 MB, because neighboring values are close but rarely equal.

## Options

MB for the first version of seed 1, estimated from about 50 frames of 128 KiB each, with the best stride for each frame, at level 3.

| filter | .blend | .glb | .tga | .psd | .dds | .wav |
|---|--:|--:|--:|--:|--:|--:|
| none | 17.3 | 11.1 | 43.8 | 89.8 | 10.4 | 26.6 |
| byte planes | 7.7 | 7.1 | 43.4 | 89.8 | 8.6 | 22.2 |
| byte differences at a stride | 7.9 | 8.0 | 26.1 | 60.0 | 9.4 | 24.6 |
| both | 5.8 | 6.9 | 26.2 | 60.0 | 8.4 | 21.8 |
| **planes, with differences chosen for each** | 5.6 | 6.9 | 26.2 | 60.0 | 7.6 | 21.8 |
| differences of 16 to 32-bit words, then planes | 6.9 | 6.8 | 28.4 | 62.0 | 8.3 | 21.6 |
| the same, second order | 7.4 | 6.9 | 31.8 | 69.6 | 8.7 | 22.1 |
| differences between color channels too | 12.6 | 8.9 | 27.2 | 67.5 | 10.4 | 25.3 |
| that, with the row above as well | | | 26.0 | | | |
| the best of all for each frame | 5.4 | 6.8 | 25.6 | 60.0 | 7.6 | 21.6 |

I expected audio to need word arithmetic and images a second dimension. One byte-wise filter is within 1% of the best mix,
needs no knowledge of a file format, and does not care where an array starts. It works inside a frame, so deltas still
compose and range reads are unchanged. The content is procedural; a photograph would gain more from its color channels.

The encoder picks the stride from 1.5 KB of samples and the planes from 3 KB. It compresses the frame a second time,
unfiltered, only if the frame has repeated substrings.

## Result

`content_bench assets`. First copies are of seed 2. The edits are of seed 1, with this change alone.

| | .blend | .glb | .tga | .unity | .psd | .dds | .wav | all |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| first copy before, MB | 16.7 | 11.2 | 44.9 | 2.4 | 91.6 | 10.3 | 26.7 | 203.8 |
| after | 5.5 | 7.4 | 26.2 | 2.4 | 59.3 | 7.7 | 21.9 | 130.4 |
| edit before, kB | 116 | 89 | 361 | 5.5 | 898 | 91 | 279 | 1,839 |
| after | 119 | 79 | 240 | 5.5 | 703 | 91 | 226 | 1,464 |

## Cost

Undoing the filters was 17% of the benchmark's CPU time at first. GB/s of one core, best of 200 runs:

| | first version | tiles of fixed length and AVX2 |
|---|--:|--:|
| prefix sums | 4.1 (one multiplication per word) | 9.5 |
| interleaving 3 / 4 / 8 planes | 4.8 / 11.6 / 4.8 | 38.8 / 41.7 / 18.1 |

Three planes needed both: either alone gave 3.5 to 4.5. Shifts of a `u128` for the prefix sums gave 1.1. The share is now 8%.
A warm read of the `.wav` still takes 11 ms on 8 cores where it took 7, and the first save of the `.blend` takes the client
57 ms where it took 33. On a rotating disk the smaller file wins that back.

Targets up to 4 MiB stay in format 1, because the CLI of commit 748b64b downloads those in batches, where it fails on an
unknown format. Above that size it falls back to a whole download.
