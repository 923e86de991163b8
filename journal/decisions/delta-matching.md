# Delta matching

Command: `cargo run --release -p deltastore-delta --example codec_benchmark -- SUITE`, on a 32-vCPU AMD EPYC.
Sizes are exact. Times say whether the machine was quiet or busy.

## Problem

The first encoder had copies and literals, found with a sparse index. With each corpus version encoded against its
predecessor, its deltas took 44.4 MB, against 33.4 MB for `zstd -3 --patch-from`. First versions add 10.0 MB, and the
goal for the whole store is 46 MB. Doom levels were 27.9 MB of the deltas. They are tables of 16-bit indexes, so
inserting one record changes a field in thousands of others, and exact matches are a few bytes long.

Compressing literals with the base as context does not compose. An *add* instruction, as in bsdiff, does: target byte
= base byte + difference, and nested differences sum.

## Size (`corpus`, level 3, deltas only, kB)

| step | all | .wad | .tscn | .prefab |
|---|---|---|---|---|
| sparse index only | 44,369 | 27,883 | 3,381 | 50 |
| + approximate alignment with a dense index, copies only | 33,502 | 17,040 | 3,439 | 50 |
| + adds, with one fixed cost model | 33,837 | 16,288 | 4,398 | 74 |
| + literal cost from a compressed sample, no adds in text, retuned constants | 32,717 | 15,909 | 3,371 | 48 |
| + a second round of tuning | 32,239 | 15,791 | 3,394 | 47 |
| + the speed changes below (final) | 32,315 | | | |
| `zstd -3 --patch-from` (library 1.6.0) | 33,446 | 17,791 | 2,649 | 46 |

With first versions, that is 42.3 MB with no depth bound. Level 19 gives 37.8 MB (8,734 + 29,022 kB; zstd's deltas
are 28,471 kB). The constants were tuned on the corpus, so these figures flatter it. As a check, 152 MB of generated
`studio` histories, which were also in view during tuning, take 1,522 kB against zstd's 1,509 kB.

Wrong guesses:

- I expected adds to be the main gain. Alignment gave 10.9 MB, and adds about 1 MB more, only on binary records.
  With a fixed cost model they were a net loss, because they replaced text that Zstandard codes in under 2 bits a byte.
- An add instruction is about 16 bits, but charging 30 bits instead saved 1.0 MB, and the final charge is 60.
- A denser index did not help: four times the entries changed the total by 5 kB.
- Pricing a new difference byte at 4.5 bits instead of 6 made the generated textures 23% larger.
- `.tscn` stays 28% behind zstd. The likely cause is 8 MB scenes that repeat themselves over more than a window,
  which independent frames cannot use.

## Speed (`encode`, one core, 2% changed in 100 ranges, quiet, range of three runs)

| content | size | GB/s | times the zstd program | times the zstd library | delta / program's delta |
|---|---|---|---|---|---|
| random | 2 MiB | 4.7-5.1 | 30-40 | 9.6-14 | 0.99 |
| random | 16 MiB | 3.4-5.1 | 20-28 | 6.4-9.0 | 0.99 |
| random | 256 MiB | 5.3-6.4 | 23-24 | 11-13 | 0.99 |
| half-compressible | 2 MiB | 3.7-3.8 | 28-33 | 5.7-5.9 | 0.91 |
| half-compressible | 16 MiB | 2.8-3.9 | 18-24 | 3.3-4.6 | 0.90 |
| half-compressible | 256 MiB | 5.7-6.3 | 25-28 | 6.8-8.5 | 0.90 |
| text | 2 MiB | 2.8-4.2 | 22-33 | 5.5-5.9 | 0.83 |
| text | 16 MiB | 3.0-4.1 | 17-23 | 3.9-4.7 | 0.81 |
| text | 256 MiB | 5.3-5.5 | 20-25 | 6.3-7.6 | 0.81 |
| records | 2 MiB | 2.6-3.7 | 21-30 | 7.9-8.4 | 0.88 |
| records | 16 MiB | 2.4-3.6 | 15-21 | 6.7-6.9 | 0.96 |
| records | 256 MiB | 3.3-4.5 | 14.8-19 | 8.6-9.6 | 0.99 |

The program is zstd 1.5.4, the peer of the goal of 15 times; its time includes process start and reading both files,
and ours does not. The library is 1.6.0 on the same memory, and against it the ratio is below 15. The roofline is
`memcmp` of base and target, 10-16 GB/s at 256 MiB (busy). The rest is index probes and compression of the literals.

A 32 KiB file takes 17-30 µs and a 1 KiB file 1-4 µs. Real edits are denser than these: the corpus encodes at 0.2 GB/s.

- A profile of text showed wrong candidates from repeated 32-byte keys, each a cache miss in the base. Keys of 64
  bytes, a list of rejected candidates and a faster-growing scan step took 256 MiB of text from 2.6-2.9 to 5.3-5.5
  GB/s (quiet). They were timed only together, and the other rows moved within their noise. Hashing just the two ends
  of a 64-byte key was not enough: 1.1-2.3 GB/s (busy).
- Aligning unrelated text ran at 0.02 GB/s for a gain of at most 6% over zstd. In files above 1 MiB, the save path
  now aligns only windows that are both related to the base and densely edited: 0.18 GB/s (busy).
  [large-save-load.md](../measurements/large-save-load.md) later added a trial before the alignment of long gaps.

## Adversarial inputs (`adversarial`, one core, busy, one run)

| input | GB/s at 8 MiB | at 80 MiB | delta at 80 MiB | against the zstd program |
|---|---|---|---|---|
| 1 MiB in front | 5.0 | 7.7 | 1,051 kB | 0.99 |
| shuffled 4 KiB blocks | 1.5 | 0.84 | 184 kB | 1.73 |
| a field of each 64-byte record incremented | 0.15 | 0.10 | 65 kB | 0.001 |
| the same field randomized | 0.09 | 0.07 | 5,295 kB | 0.06 |
| runs of zeros | 2.5 | 7.5 | 19 kB | 0.99 |
| repeating pattern | 2.6 | 4.1 | 25 kB | 0.97 |
| unrelated, random | 1.3 | 0.32 | 83,910 kB | 1.00 |
| unrelated, text | 0.29 | 0.18 | 15,864 kB | 0.93 |

Every stage does bounded work per byte: one candidate per probe, backward extension limited to four times the match,
and a dense index of at most 2 MiB of the base. The drop on unrelated random data was not profiled; the benchmark
grows an 84 MB output vector there.

## Signatures (`signature`, 256 MiB, 2% changed in 100 ranges)

Blocks are about half the square root of the size, with 12 bytes each. Signature plus delta is 393,227 + 4,351,801 =
4.75 MB, against rsync's 5.30 MB in both directions. On 32 quiet cores the signature takes 5-6 ms, and the delta with
the BLAKE3 of the target 19-25 ms. The weak hash is a polynomial over 8-byte words, so a block costs one multiplication
per word. Each window searches one block beyond both of its ends; otherwise every window would lose a block.
