# Starting a chain of token deltas on a raw first version

## Problem

Six of 13 real-size files are compressed, and took 94% of the bytes of all edits. Deltas between token streams fix that, but a file's first
version must stay raw: most files are never edited, and must pay nothing. So the first edit has a raw base.

## Options

Sizes are from seed 1, in kB, at zstd level 3.

| file | raw snapshot | token snapshot | token delta |
|---|--:|--:|--:|
| PNG | 23,804 | 27,609 | 591 |
| EXR | 59,087 | 67,222 | 1,361 |
| TIFF | 26,813 | 33,537 | 1,413 |
| FBX | 23,573 | 22,078 | 903 |
| zip | 32,156 | 36,974 | 492 |
| Zstandard `.blend` | 8,343 | 7,161 | 161 |
| sum | 173,776 | 194,581 | 4,921 |

The totals below are computed from that table; only the last option was built.

| start | 15 versions, MB | rewritten, MB | other costs |
|---|--:|--:|---|
| the second version is a token snapshot | 432 | 0 | a full copy for each file that is edited once |
| the first edit rewrites the first version as tokens | 263 | 195 | a write of the whole file at every site inside the save; plain deltas on it must move too; its reads get slower |
| the first version stays raw, and a read tokenizes it | 243 | 0 | reads decode deflate in place of Zstandard |

I chose the last. The raw file is the most compact snapshot of its own tokens, so it needs no second form. The price is read speed: restoring alone runs at
240 to 300 MB/s a core, and with the tokenizing at 110 to 130.

That led to a simpler design than a form in each record. A token delta is an encoding from bytes to bytes, like a patch of ChromiumOS's Puffin, and carries
the positions of the streams in its base and target. `Chain` folds consecutive ones as tokens. Records, ranks, repair and the transfer of a delta did not change,
a receiver needs no conversion step, and the scan can be improved without a tokenizer version.

It has one hazard. A folded run skips restoring and tokenizing the contents inside it, while a chain whose middle link was repaired does not. Both agree
only if a content has exactly one token form. So restoring refuses every token string that tokenizing would not produce, and the fuzz test checks that direction
too: 10 million mutations in each of its three tests found nothing.

## When to use one

A run makes reads of its versions slower, so it must save 1/128 of the size and a fifth of the plain delta. These two numbers were not tuned. Choosing
the shorter delta for each link would let a metadata edit split a run, and each run converts the content again. So a token delta continues a run even if it is
longer by 1/2048 of the size: fifteen of those cost less than the first saved.

## Results

Seed 2, which nothing was tuned on; `deltastore-bench assets --phases singly --sites 2 --nodes-per-site 1 --set recompresses=false`, and `token_comparison` for
the totals, at "Copy a compressed file while its save waits for the other sites".

| measure | without tokens | with tokens | goal |
|---|--:|--:|--:|
| full copies / stored bytes of edits | 9.2 | 78 | 50 |
| the same for WAN bytes to each site | | 78 | 50 |
| 15 versions, first copies included | 7.0 | 18.7 | 15 |
| 112 small real histories, MB | 42.5 | 36.5 | |
| the same after recompression | 36.4 | 30.6 | |
| worst history of all 125, against no tokens | | 1.000 | 1.01 |

First copies take 310 of the 399 MB, so free edits would give 24. Token snapshots as first copies would save 2.7 MB on FBX and `.blend`, under 1%, and make
unedited files slower to read. They are not used.

## What went wrong

- A handoff stored a second full copy. The fallback holder lacks the owner's base, so it sends a delta from a signature, and the owner kept that as it was.
  The simulation's scenario found it. Such a delta is now treated like a client's.
- I let `fold_links` stop at the parent's tokens in memory. Composition then saw a chain of one link, and the 18th version failed.
