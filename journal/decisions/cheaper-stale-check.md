# Less work in the check for stale edits

## Problem

The first save after a sync decides the tail of the [standard load](../measurements/standard-load.md). Whole saves of d2b32120 on eight cores of an Intel Xeon, 80 ms between sites,
from `experiments/save-stages/measure_saves.py`. A cell is wall ms; client CPU ms, of one run on a busy machine.

| | limit | edit | after one sync | after four |
|---|--:|---|---|---|
| FBX, 28 MB | 250 | 347; 744 | 539; 2,178 | 898; 4,517 |
| PNG, 22 MB | 222 | 254; 503 | 236; 473, decided by its bytes | 524; 2,357 |
| zstd `.blend`, 11 MB | 175 | 224; 233 | 329; 915 | 426; 2,029 |
| `.blend`, 72 MB | 420 | 217; 186 | 331; 625 | 468; 1,630 |
| gzip `.blend`, 1.4 MB | 137 | 168; 131 | 243; 436 | |

After the WAN, the start and the holder, a limit leaves the client 20 to 90 ms, or 160 to 700 CPU ms. The check alone took 300 to 3,800. Its profile is flat: a quarter decodes, a quarter is the kernel's,
and shingles and chunks have 10 to 15% each. So it has to skip work. The condition: no more misses and no more refusals than [before](stale-editor-buffers.md).

## Each change

CPU ms of the comparison alone, in an optimized build, without the hashing of cached versions. Means of three to six edits after one sync; one to three after four.

| change | file | one sync | four syncs |
|---|---|---|---|
| Clear evidence among the chunks needs no shingles: at least 32 kept, over 8 times the restored, and no insertion is lacking. Noise had defeated the old rule, that most added chunks are kept. | zstd `.blend` | 851 to 564 | 1,874 to 676 |
| | `.blend` | 426 to 299 | 1,183 to 463 |
| | gzip `.blend` | 288 to 201 | |
| PNG and gzip are decoded only to 1 MiB after the first change, and compared up to the last chunk that all three have. Without clear evidence there, the whole comparison follows. | PNG | 1,118 to 475 | 2,671 to 1,190 |
| | gzip, 6 MB | 471 to 248 | 833 to 430 |
| Shingles take 9 bytes in place of 17, and are classified and joined to runs without unpredictable branches. | glTF | 307 to 257 | 985 to 884 |
| | gzip `.blend` | 364 to 288 | |
| | FBX | 1,620 to 1,621 | 4,202 to 3,854 |
| Equal Zstandard frames, half of a `.blend`, are decompressed once, and kept only if shingles need them. With the row above. | zstd `.blend` | 960 to 851 | 2,233 to 1,874 |
| The vector loop loads at eight offsets in place of broadcasting, and collects its mask in a register. | PNG | 93 to 79 in that loop | |

An older version that the raw bytes acquit is no longer decoded because another is not. That was not timed alone.

## Verdicts

The old and the new code judged the same triples, with one to four syncs between the versions. *Divergent* edits are those of Blender from an earlier version, for each of moving, sculpting and adding.
The thresholds were chosen without them.

| files | good edits | refused: before; now | stale edits | found before | of those, missed now |
|---|--:|---|--:|--:|--:|
| the corpus of 112 histories, and a gzip file | 3,346 | 233; 230 | 4,612 | 3,689 | 0 |
| `.blend`, zstd `.blend`, glTF and FBX, with divergent edits | 152 | 0; 0 | 256 | 224 | 0 |
| PNG | 20 | 0; 0 | 28 | 28 | 0 |
| the other eight real-size formats, and four of `generate-assets` | 36 | 0; 0 | 72 | 72 | 0 |

The first form of the first rule acquitted a file that had 59 of 27,600 added chunks. That is what a stale edit looks like if both users add similar things, so the rule now excludes a lacking insertion.

## What failed

| attempt | result |
|---|---|
| Leave the streams that all files share undecoded (`experiments/save-stages/skip-common-ranges.patch`) | It skipped 7 of the FBX's 28 MB, and refused 3 of its 38 good edits in place of none. The evidence was the same, but the rule for noise counts regions, and those had moved. |
| The first rule on raw bytes | A stale FBX kept 1,261 chunks and restored 101: an array of normals happened to equal the newer version's. For that reason the prefix is also limited to PNG and gzip. |
| Raw chunks of a Zstandard file first | Good and stale edits have ratios of 0.7 to 4.3 and 0.2 to 1.3 between kept and restored. |
| Only inlining the vector loop | Nothing. It was bound by shuffles. |
| BMI2 in the deflate decoder, this time on Intel | Nothing again. |
| Huge pages for the whole command | 10 to 15% less CPU time and about 10 ms, in two runs of four files. Not taken, for the costs in [the stages of a save](save-stages.md). |

## What stands in the way

**The FBX is as expensive as before**: 1.6 CPU s after one sync, and 3.9 after four. Two fifths of its chunks are noise in every export, so its verdict needs all tokens and shingles of every version.
The encoder decodes three quarters of two of those files too. Sharing that would save about 300 CPU ms by the profile, and needs a scan that completes another; it was not built.
