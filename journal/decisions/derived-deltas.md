# Composing and inverting stored deltas

## Problem

A sync to an older version rebuilt both versions, encoded a plain delta, scanned both, and encoded a token delta: 0.8 to 3.8 CPU-seconds
for a real-size compressed file. Token deltas composed only if their layouts were equal, which they no longer are.

## Design

A composition is a chain with two more layouts: the pieces that the links restore on top, and those that they tokenize below. The ordinary fold then gives
its matches. An inverse turns these around, and reads only the ranges of the ancestor that no match uses.

A piece that a later link has cut, or whose bytes another link copies, becomes literals. Those bytes are counted first. If they exceed a quarter of the links
(plus 1/16 of the size, for a delta that is only sent), the changed ranges are encoded again instead.

Two versions on different branches are always encoded again, with their common copies known. Composing one side with the inverse of the other would
resend every edit that both have since the fork, and after a rebase at depth 16 that is up to 15 of them.

## Results

Three versions back, seed 2, CPU ms and kB, with `token_benchmark` on a busy machine. Both versions ran at the same time.

| | PNG | EXR | TIFF | FBX | zip | `.blend` |
|---|--:|--:|--:|--:|--:|--:|
| encoded again, ms | 1,778 | 3,832 | 1,459 | 2,270 | 1,440 | 833 |
| inverted, ms | 134 | 349 | 186 | 304 | 40 | 63 |
| encoded again, kB | 2,685 | 4,663 | 4,783 | 980 | 1,323 | 278 |
| inverted, kB | 2,299 | 4,419 | 3,903 | 1,795 | 1,247 | 806 |

An inverse is longer where the edits undo each other. A sync back over one entry of a 2.0 GB zip took the nodes 0.19 CPU-seconds.

| change, by itself, on seed 1 | gain |
|---|---|
| read the ancestor's tokens from the fold, not from its restored bytes | the six inverses: about 1,600 to 1,000 ms |
| accept more literals in a delta that is only sent | `.blend`: 516 to 106 ms, and 261 to 726 kB |

What remains is tokenizing the ancestor's changed pieces. Every block header of a PNG is a literal, so each of its pieces is needed.
