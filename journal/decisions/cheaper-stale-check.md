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
and shingles and chunks have 10 to 15% each. So a large gain has to skip work. The condition: no more misses and no more refusals than [before](stale-editor-buffers.md).

## Decision

**No shortcut that can change a verdict is kept.** Commit aeb90220 had five, and a model tester lost a colleague's edit through two of them within an hour. The check again decides as it did before that commit,
with one exception: on a volume with [little space](../bugs/workspace/stale-check-needs-five-copies.md) it compares each older version alone, so it does not decode one that the raw bytes acquit.

Two changes remain, which only make the same computation cheaper. CPU ms of the comparison alone, in an optimized build, without the hashing of cached versions. Means of three to six edits after one sync; one to three after four.

| change | file | one sync | four syncs |
|---|---|---|---|
| Shingles are classified and joined to runs without unpredictable branches. **Measured with 9 bytes a shingle in place of 17. They now take 13, which was not timed.** | glTF | 307 to 257 | 985 to 884 |
| | gzip `.blend` | 364 to 288 | |
| | FBX | 1,620 to 1,621 | 4,202 to 3,854 |
| The vector loop loads at eight offsets in place of broadcasting, and collects its mask in a register. | PNG | 93 to 79 in that loop | |

## Shortcuts that were removed

Their code is in aeb90220.

| shortcut | file | one sync | four syncs | why it was removed |
|---|---|---|---|---|
| PNG and gzip are decoded only to 1 MiB after the first change. | PNG | 1,118 to 475 | 2,671 to 1,190 | It [took a kept first change for the whole change](../bugs/workspace/prefix-check-misses-stale-edit.md). |
| | gzip, 6 MB | 471 to 248 | 833 to 430 | |
| Equal Zstandard frames are decompressed and chunked once. Timed with the change to the shingles. | zstd `.blend` | 960 to 851 | 2,233 to 1,874 | Chunks that end at frames [counted as kept](../bugs/workspace/frame-boundaries-hide-stale-edit.md). |
| At least 32 kept chunks, over 8 times the restored ones, need no shingles unless an insertion is lacking. | zstd `.blend` | 851 to 564 | 1,874 to 676 | No miss is known, but it trusts the same counts, which [cuts at fixed offsets](../bugs/workspace/part-boundaries-hide-stale-edit.md) inflate. |
| | `.blend` | 426 to 299 | 1,183 to 463 | |
| | gzip `.blend` | 288 to 201 | | |
| An older version that the raw bytes acquit is not decoded, even if another is. | | not timed | | The tokens can overrule the raw bytes. |
| A shingle keeps at most 40 bits of its hash. | | see above | | About four pairs of three million collide. |

**The wrong guess** was that equal verdicts on a corpus show equal rules. With all five shortcuts, the check missed none of the 4,013 stale edits that the old one found, and refused 230 of 3,554 good edits in place of 233.
But the lost edits need two users who add the same content, or contents of equal length. A warning was ignored: the first form of the rule for kept chunks had acquitted a file with 59 of 27,600 added chunks, and only that rule was refined.

## What else failed

| attempt | result |
|---|---|
| Leave the streams that all files share undecoded (`experiments/save-stages/skip-common-ranges.patch`) | It skipped 7 of the FBX's 28 MB, and refused 3 of its 38 good edits in place of none. The evidence was the same, but the rule for noise counts regions, and those had moved. |
| The rule for kept chunks on raw bytes | A stale FBX kept 1,261 chunks and restored 101: an array of normals happened to equal the newer version's. |
| Raw chunks of a Zstandard file first | Good and stale edits have ratios of 0.7 to 4.3 and 0.2 to 1.3 between kept and restored. |
| Only inlining the vector loop | Nothing. It was bound by shuffles. |
| BMI2 in the deflate decoder, this time on Intel | Nothing again. |
| Huge pages for the whole command | 10 to 15% less CPU time and about 10 ms, in two runs of four files. Not taken, for the costs in [the stages of a save](save-stages.md). |

## What stands in the way

**The check is almost as expensive as before.** The FBX takes 1.6 CPU s after one sync, and 3.9 after four. Two fifths of its chunks are noise in every export, so its verdict needs all tokens and shingles of every version.
The encoder decodes three quarters of two of those files too. Sharing that would save about 300 CPU ms by the profile, and needs a scan that completes another; it was not built.
