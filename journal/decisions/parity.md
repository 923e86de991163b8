# Parity inside a site

**Problem.** A site held each content once. Every failed disk crossed the WAN, a 50 TB node for 7.5 days at 1 Gbit/s, and one erased node at each of
three sites lost 40 of 1,200 files. The goals: 0.02 WAN bytes for each stored byte of a rebuild, no such loss after a minute, and 1.35 times the stored bytes with 12 nodes.

## Parity, a second copy, or RAID

The model has 600 TB and 20 M files at each of three sites. Each year 1.5% of the disks and 0.5% of the whole nodes fail, independently, and a repair starts a day later.
A copy is absent with probability u, the sum of each rate times its delay and rebuild time. A site lacks a content with probability q = u, or k·u² if any of k others must fail too, and
enters that state at a rate r of 2%, or 2·k·2%·u. Files are lost at 3·r·q² each, and at 2·r·q while a destroyed site is rebuilt for 90 days. The times are computed, not measured.

| | space | rebuild of a disk; a node | files lost a year | during a site's rebuild |
|---|--:|---|--:|--:|
| neither | 1 | 15 h; 7.5 days, WAN at 620 Mbit/s | 0.04 | 40 |
| RAID 6 of 10+2 under each node | 1.2 | never lost; 7.5 days, WAN | 0.004 | 6 |
| a second copy (k = 1) | 2 | 12 h; 14 h, LAN at 8 Gbit/s | 1e-14 | 2e-7 |
| **parity of 8+1** (k = 8) | 1.24 to 1.33 | the same, with eight times the reads | 5e-12 | 1e-5 |
| parity, if it were as slow as the WAN | | | 3e-10 | 2e-4 |

RAID does nothing for a lost node. Below about 1e-5, causes that the model lacks dominate: a bad batch of disks, a bug, an operator. So neither a second copy nor a second parity shard would buy anything.

## The unit

| option | verdict |
|---|---|
| Ranges of segments and attachments | Rejected on paper. Each compaction would wait for new stripes. A rebuilt node has other addresses, so all its stripes would be computed again. And a delta may precede its base in a log, so a rebuild would need a second copy of the node. |
| Runs of many encodings | Rejected on paper. Handoff goes by slot and runs by time, so adding a node would rewrite each stripe of small contents dozens of times. |
| **One piece of one encoding, of up to 1 MiB**, beside pieces of the same size class | Chosen. It is named by content and checksum, so compaction changes nothing, and a rebuilt node makes its old stripes valid again. Repair decodes single contents in its own order, so its queue, priorities and WAN fallback stay as they are. |

The price is about 250 bytes for each piece, in the log and the index.

## The code

With one parity shard, `reed-solomon-simd` returns exactly the XOR. Microseconds for a stripe of eight, the least of 100 runs of `experiments/parity/codes`:

| piece | XOR, either way | library, 8+1: encode; decode | 8+2 |
|---|--:|--:|--:|
| 512 B | 0.16 | 0.3; 164 | 0.3; 164 |
| 64 KiB | 11 | 22; 373 | 38; 337 |
| 1 MiB | 189 | 946; 11,166 | 1,128; 12,613 |

I had planned on the library. But it cannot add one member to a stripe, and that is the common edit: to be covered within a minute, a piece usually starts or joins a stripe that is not full.
And with one shard, one node owns a whole stripe, so no edit needs an agreement.

## Following the sources

A hash of slot and source selects the parity node. It reads the source's journal of changed contents, which is in memory. After a restart or an overflow it compares the summaries of slots, which audits already had.
Cursors in the sources' logs were rejected on paper: each log would be read eleven times, and a rolled-back disk reuses its addresses.

- **When a piece leaves.** Only once its content is covered in its current form, or its owner has audited and expects no copy. "The source no longer has it" would dissolve an erased node's stripes just when they are needed.
- **Superseded encodings.** In 0.4.0 a store kept their files open for 60 to 120 s, which needed no pin in compaction and no format, and lost versions. They are now [retained](retained-encodings.md) until no stripe has them.
- **Purge.** It ends the stripes of its contents, and compacts each segment with an earlier record of one. After any error it removes that disk's parity. The other members are covered again at the next poll.
- **Loss.** A content is not declared lost while a stripe names it, until a repair has tried that stripe.

## What the simulation found

| finding | cause |
|---|---|
| stale stripes on copies of the disks | The end of a stripe was not synced. |
| a parity node stopped for good | Compaction chose the emptiest segment, which is always the new one. I first suspected the index, and then encodings of equal length. |
| found while reading for that | The repair of a base restores its dependants without a record, so the journal missed them. And a summary cannot tell two encodings of one length, so a slow cycle compares the members. |

The independent check found two nodes whose reported lag was their uptime, under a purge each second. Each ended stripe counted as a loss of parity, which resets the lag, and a
content whose purge had no number yet counted as uncovered. Neither does now. I did not repeat that run, so another content that waits may have contributed: one suffices to stop the lag's clock.

One seed of the simulation could not decode a piece on the copies, although its node was running. It ended with the compaction's fix, and I did not find its own cause.

## Measured

`experiments/parity/measure.py`, two sites of 12 nodes as processes on tmpfs, without spare copies. Debug builds, single runs, 32 cores at a load average of 80 to 200. First versions of random bytes, so saved and stored bytes are equal.

| files; median, σ | parity | space / stored | CPU ms / MB of a site | rebuild: WAN / stored | MB/s | CPU ms / MB: the node; its site |
|---|---|--:|--:|--:|--:|--:|
| 1,200; 400 kB, 1.5 | off | 1 | 21.0 | 1.003 | 261 | 5.4; 3.3 |
| | on, garbage up to 1/4 | 1.356 | 27.5 | 0.0015 | 156 | 7.9; 31 |
| | on, up to 1/8 | 1.333 | 28.7 | 0.0011 | 168 | 7.5; 30 |
| 8,000; 50 kB, 1.5 | on | 1.242 | | 0.0022 | 114 | 9.7; 40 |
| 40,000; 700 B, 0.5 | off | 1 | 667 | 1.28 | 4.2 | 213; 435 |
| | on, up to 1/4 | **1.447** | 798 | **0.19** | 3.4 | 244; 1,176 |

All was covered at most 10.3 s after the last repair, and each run then lost one node at each site and no file.

- **Space.** Full stripes would cost 1/8, and padding up to a third more. The rest is skew: a file's pieces all go to one parity node, which sees only a hundred of the 1,200 files. It shrinks as the site grows. Tiny contents miss the goal through their 250 bytes.
- **WAN.** The 0.19 is 0.5 MB of audits and idle traffic beside a node of 2.6 MB. No content crossed.
- **CPU.** About 7 ms for each stored MB and site. With three sites that is 1.5 ms for each saved MB if deltas store 1/15, and 4.5 at 1/5.
- **Rate: not shown.** The goal is 70% of the links and disks, and this machine has neither. Each rebuilt MB moves eight through TLS and postcard, at about 3.4 ms each. At 8 Gbit/s that is 27 cores over 11 nodes and 7 at the rebuilt one, so eight-core nodes would be limited by the processor.

A profile of the decoding nodes is flat: half is the kernel's copies, page faults and switches, and the XOR is 1.4%. With three nodes, a stripe has two pieces: 466 MB were rebuilt at 654 MB/s, for 5.6 ms each at
the node and at its site. There the first pass over 1,230 MB took 17 s from the start, in under 110 MB of memory a node. Its seven files got 0.77 to 1 of parity for each stored byte.

Not measured: the p99 of saves, rotating disks, and the first pass over terabytes. Small contents cost eight seeks each to decode.

## The scrub skipped the index

Seed 7300794, one of 1,200 fresh ones, ended with a content that no parity decoded. The first guess was that the content, whose save was never acknowledged, had not been covered. That was wrong: a byte of the parity's index had flipped in a
block that the node had cached. The node went on reporting full coverage, and would have lost the stripe's location at its next start. The scrub read only the stripes. It now reads the index after them, as the content store's does.

## The rate on limited links

`experiments/parity/rebuild_rate.py`: 12 nodes, each in a network namespace with a token bucket in both directions. For each rebuilt byte, each of the 11 others sends 8/11 and receives 7/11, so the rebuilt node's link is the limit.
At 200 Mbit/s, 194 MB of files with a median of 400 kB took 70% and 74% of it, from the first missing content to the last insert. That is a release build on tmpfs, at a load average of 200.
At 1 Gbit/s, with all nodes on six otherwise idle cores, 375 MB took 71%, 69% and 68%. So the goal of 70% is about met at these rates. Faster links, real disks and small contents were not measured.

## No stripe for minutes

The independent check again found every node's lag equal to its uptime, under a purge each second and changes of 4,200 files on a starved machine, and this time hardly a stripe was written. A purge makes the next poll compare
the summaries, in which every uncovered content makes its slot differ. Each slot then took two throttled steps in series, and a batch waited for 512 of them at its slowest source. The earlier scenario has too few files for that, and its steps take no time.
One request now compares 256 slots, once for each batch. The cause was read from the code.

Two sites then had lags of 27 to 77 s at a load average of 200, and one that had been erased twice stayed at its uptime. The lag advanced only at a moment without any deferred content, however briefly each waited.
It is now the age of the oldest one. That this was the cause at the third site is a guess.
