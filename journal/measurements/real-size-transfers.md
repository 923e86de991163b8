# The waits in a save, a sync and a clone of real-size files

**Problem.** A save read its file twice and made five requests. Other sites began only after the origin had verified and synced.
A change of several files took two WAN round trips, and a clone received raw bytes.

**Method.** `deltastore-bench assets DIR --versions 6 --no-peers` on the seven uncompressed files (44 MB on average) of a seed
that nothing was tuned on, against the release. Single changes were switched off by a temporary patch. The new figures include
the codec's changes of the same day, which store a fifth of the bytes and add a refinement to each save.

## Decisions

| decision | rejected |
|---|---|
| The workspace keeps a block signature, and encodes while it hashes. | A copy of each base doubles the disk space. A signature at every download costs a build machine CPU time for nothing. |
| The refined delta is pushed before the origin verifies it. | The client's own delta would leave earlier, but is 3.4 times as long. |
| A remote catalog replica passes the contents of a change to their holders. | Holders that report to a waiting replica need state and timeouts. |
| An acknowledgement does not sync an attachment's rename, which recovery repeats. The file is written back during the verification. | Syncs on parallel threads would make the simulation nondeterministic. Three serial syncs of four remain: file, directory, log. |
| A clone gets zstd frames of 2 MiB, which nodes cache. | The stored frames are mostly deltas. |
| A sync still hashes the old file before it replaces it, so it reads that file twice. | Without the hash, a write that left no timestamp is lost. |

Block length of the kept signature, as the client's delta in kB (tuning seed, five edits):

| block | `.blend` | `.glb` | `.tga` | `.psd` | `.dds` |
|---|--:|--:|--:|--:|--:|
| 4 KiB | 752 | 1,308 | 2,014 | 6,642 | 1,028 |
| 1 KiB, chosen | 537 | 659 | 756 | 2,396 | 350 |
| 512 B | 418 | 524 | 489 | 1,703 | 211 |

512 B doubled the refined delta of the `.blend`, and the time to index the signature.

## One machine

32 cores, no WAN delay; medians and ranges of three alternating runs. The search for compressed streams was off in the new runs;
it has since moved beside the upload.

| | save ms | sync ms |
|---|--:|--:|
| release | 88 (85 to 95) | 65 (61 to 66) |
| new | 79 (79 to 86) | 58 (57 to 67) |
| without the kept signature and the download's early writeback | 89 (88 to 97) | 66 (63 to 72) |
| without the early push | 93 (87 to 100) | |

**Both miss the goal of 2x**, and the ranges overlap. Writing, syncing and removing a file of this size takes 24 to 31 ms there,
which is the floor of a sync.

## Separate machines

Three sites of three four-core nodes, HTTPS, 80 ms and 200 Mbit/s a node. Each figure is one run, and the machines differed.

| | release | new | without the early push | without the kept signature |
|---|--:|--:|--:|--:|
| save ms | 337, 424 | 285, 252 | 325 | 288 |
| client kB per save | 2,080 | 710 | 706 | 1,474 |
| sync ms | 215, 253 | 196, 184 | 227 | 170 |
| one small edit, ms | 127, 186 | 159, 130 | 148 | 141 |
| 20 small edits, ms | 247, 347 | 214, 192 | 225 | 203 |

The delivery of 20 small edits takes about 105 ms, and that of one 86 ms: one round trip.

**The save misses its goal of 180 ms.** The floor is about 160 ms: a round trip, the delta on the LAN and the WAN, and a pass each
at the client and at a node. In the run of 285 ms, the client spent 24 ms on connections, layout and rights and 27 ms until it
sent. The origin refined for 38 ms (70 to 106 at a file's first edit), verified for 27, synced for 2 and waited 107 for another
site. Next to try: send the record before the origin has verified, and hash while connecting.

| clone of 309 MB; zstd -3 gives 191.8 MB | bytes / zstd -3 | s | share of the link |
|---|--:|--:|--:|
| release, 1 Gbit/s, three runs | 1.62 | 4.4 to 5.2 | 55% |
| new, 1 Gbit/s, three runs | 1.01 | 2.5 to 3.2 | 60% |
| new, 50 Mbit/s and 40 ms | 1.01 | 36.9 | 84% |

The share counts the whole command, and **misses 85%**. That LAN has moved only 60 to 100 MB/s in other tests, so it cannot show
whether 1 Gbit/s is filled.

**50 saves/s miss the limit.** `asset-load` from 12 generators at three sites of eight-core nodes, for 15 s directly after the first
versions: 729 saves and no error. Each generator's median was 258 to 553 ms against a mean limit of 320, and its p99 2.2 to 11 times
the limit. The generators' own p99 lag of 0.4 to 3.3 s is included, so the run does not show what the nodes can do. It did find that
every sync waited 2 s for change numbers while others saved in its depot; a sync no longer waits for them. A
[later run](figures-of-0.2.0.md#separate-machines) without that lag still missed by 2.1 times.

## Small saves beside a large one

`large-save --bytes 400000000 --rates 50:0` on separate machines, one run: a tenth of the small saves exceeded their limit of 130 ms,
by 37 ms at most, and the p99 rose from 126 to 154 ms. The delays of up to a second on one machine did not appear. That fits a shared
disk as their cause but does not prove it: processors were separate too, and this file was smaller.

## Wrong guesses

- The second read and the extra requests were expected to be a large part of a save. They were about 10 ms on one machine.
- The preload of the base and the saved directory sync have no measured gain: the bases were in the page cache, and no stored
  delta reached 4 MiB. On a disk with few IOPS, a preload by `WILLNEED` made a cold save [slower](large-nodes.md#on-a-capped-disk).
- The gain on one machine did not survive: with all changes of the day, a fresh seed showed [none](figures-of-0.2.0.md#one-machine).
