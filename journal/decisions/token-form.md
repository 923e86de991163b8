# The token form, its matcher and its speed

## Form

A literal is its own byte, and any other deflate symbol is four bytes. A prototype with 16 bits for every token had snapshots up to 36% larger than the
file; these are at most 25% larger. I did not try matches of three bytes or separate columns. Block headers stay in line: after an edit of a PNG all later
blocks move, but predicting their headers would tie the format to one compressor.

A PNG is one stream, so a scan seemed serial. But tokens need no window. Each MiB is scanned from the first valid dynamic header in it, as pugz and rapidgzip do,
and again only if the previous chunk ends elsewhere.

## Matching

kB per edit, the first three edits of seed 1:

| matcher | PNG | EXR | TIFF | FBX | `.blend` | zip | sum |
|---|--:|--:|--:|--:|--:|--:|--:|
| the effort of a plain save | 566 | 1,255 | 1,411 | 1,556 | 205 | 461 | 5,454 |
| the existing aligner on every window | 445 | 1,101 | 953 | 786 | 201 | 459 | 3,945 |
| a new greedy matcher in a narrow band around the diagonal, best of seven settings | 417 | 1,016 | 839 | 818 | 392 | 526 | 4,008 |

I expected the band to be much faster and smaller. It was neither, and without adds it doubles the `.blend`. It was deleted. The aligner costs no more time
than the effort that skips windows.

## Speed

MB of the file per second on one idle core of an EPYC at 2.45 GHz, median of three, with `token_benchmark`. Restore and read include BLAKE3.

| | PNG | EXR | TIFF | zip |
|---|--:|--:|--:|--:|
| scan, with a branch on literal or match | 168 | 180 | 173 | 190 |
| scan, one table entry for every kind of symbol | 200 | 204 | 256 | 236 |
| restore, with that branch | 149 | 236 | 215 | 216 |
| restore, every byte taken for a literal and the matches patched | 256 | 297 | 239 | 274 |
| read, before both changes | 82 | 98 | 89 | 104 |
| read, after both | 112 | 115 | 118 | 128 |

- The roofline of decoding is the latency of its table: about 8 cycles for each entry and one entry a byte, so 300 MB/s. Going further needs two pieces interleaved in one thread.
- Restoring is about 20 instructions a byte, so 450 MB/s at four a cycle, before copies and the hash.
- Building for x86-64-v3 gained nothing.
- On a machine whose hardware threads were all busy, the branchless code showed almost no gain: there a misprediction gives the core to the sibling.

An uncached read over HTTPS from a node on a virtual machine of 8 cores, which curl shared, in ms. Such a core reads at only 40 to 73 MB/s. One read each, seed 2,
at "Copy a compressed file while its save waits for the other sites".

| | PNG | zip | TIFF | EXR | FBX | `.blend` |
|---|--:|--:|--:|--:|--:|--:|
| limit | 98 | 115 | 105 | 168 | 107 | 72 |
| the raw first version | 34 | 47 | 41 | 59 | 43 | 17 |
| depth 1 | 66 | 69 | 68 | 150 | 92 | 141 |
| depths 12 to 14, median | 78 | 90 | 121 | 193 | 187 | 164 |

So four of the six missed the limit at depth. The `.blend` is uneven: some MiB of it have many times the tokens of others. Such a range is now restored in parallel.
That change has not been timed.
