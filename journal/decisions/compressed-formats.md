# Unpacking compressed formats before delta encoding

## Problem

Two versions of a compressed file share almost no bytes. `.blend` and PNG files take 11.4 MB of the 42.3 MB that the
corpus needs. `experiments/compressed-formats` measures a reversible transform: unpack, encode a delta of the payload,
and repack the compressed stream bit-exactly, which it verifies. Deflate streams go through preflate-rs, which stores
corrections to its own model of the compressor. Zstandard frames are unpacked only if level 3 reproduces them.

```sh
cd experiments/compressed-formats && cargo run --release -- CORPUS_DIRECTORY
```

## Result (level 3, no depth bound; times on a busy machine)

| format | versions | repacked exactly | by a stock compressor | stored as is | stored unpacked | repack, total / slowest |
|---|---|---|---|---|---|---|
| gzip `.blend` | 25 | 25 | 25 | 9,767 kB | 3,248 kB | 552 / 103 ms |
| Zstandard `.blend` | 3 | some frames | 0 | 823 kB | 810 kB | 33 / 27 ms |
| uncompressed `.blend` | 2 | | | 194 kB | 151 kB | |
| PNG | 149 | 139 | 76 | 567 kB | 615 kB | 86 / 8 ms |

The corpus has no zip files.

- The whole gain is gzip: 6.5 MB, 15% of the corpus.
- Every read would have to compress again. That produced 19 MB/s of gzip output, where a read now runs at hundreds of
  MB/s, and a range read would need the stream from its start.
- PNG grows by 9%, with 38 kB of corrections. I had expected a gain. Row filters were not reversed.
- Zstandard 1.6.0 reproduces none of the three files that Blender wrote with an earlier version. That is the risk in
  general: content that was verified on save becomes unreadable when the compressor changes.

## Decision

Unpacking is not in the product: its inverse is a compressor, which is slow and changes between versions.

I first concluded that a studio should save its files uncompressed. That was wrong, because the programs compress by default, and such files took most of
the stored bytes. Undoing only the entropy coding has no such risk, and its reads are six times faster. It keeps most of the gain on these `.blend` files, 5.0 MB
in place of 10.8 against 4.2 for unpacking, and no PNG grows. See [token chains](token-chains.md), [the token form](token-form.md) and [clients](token-clients.md).

## Stored bytes by format

Measured with the example `token_comparison` of `deltastore-store`.

| file, 14 edits of each | MB | kB per edit without tokens | with tokens | gain |
|---|--:|--:|--:|--:|
| PNG, three brush strokes | 24 | 19,250 | 557 | 35x |
| FBX, objects moved, sculpted or added | 28 | 12,730 | 940 | 14x |
| `.blend` with Zstandard, the same edits | 11 | 2,480 | 200 | 12x |
| EXR with zip compression, three brush strokes | 59 | 11,900 | 1,280 | 9x |
| TIFF with zip compression, the same edits | 27 | 5,580 | 1,379 | 4x |
| zip of 48 images, two of them edited | 32 | 1,140 | 566 | 2x |

Blender, ImageMagick, OpenImageIO and zip wrote these files from procedural content. Histories from open-source games, whose commits combine many
saves, gain less. Including their first versions, seven small `.blend` files take 54% less, three Godot animations 11% less, and 25 small PNGs 3% less.

A compressor's fastest level gains less than the others, because its matches take longer to agree again after an edit.
One core converts a piece to tokens and back at 110 to 130 MB/s for deflate, and at about half of that for Zstandard.
