# One stream for a save

**Problem.** A raw upload, a client's token delta and a holder's refinement each had their own way to reach the other sites. A first version crossed
the LAN uncompressed, in several requests, and every holder verified after the last byte. Under a studio's load, first versions of 10 to 100 MB ran at
about 45 MB/s on links of 1 Gbit/s.

## Design

A *push* is a growing string of bytes. One carries an upload to its holder, and another carries its encoding to the other sites (4816038). The client
compresses a first version and sends it in the request that saves it. That request is also a resumable upload. A push is speculative: after any failure the
receiver pulls the complete bytes.

A holder rebuilds and hashes a snapshot, or a delta on a cached head, while it arrives (b034fac). That is a job beside the one that spools and forwards. It
checksums the base's links with its first windows, and the insert takes its result only if the base still has those records in the same epoch.

| counted from the code | 0.2.0 | now |
|---|--:|---|
| ways to upload | 14 | 3 ways for the bytes: a short body, a batch of frames, a spooled upload. The client still chooses among 5 encodings. |
| ways to the second site | 6 | 4: in the message, pushed, pulled, negotiated |
| caches | 18 | about 16, of which 4 are the client's; 4816038 removed none. Heads, parts, tokens, signatures and deltas share one budget. |
| admission mechanisms | 10 | at least 8: request budgets, scheduling delay, uploads, deliveries, job queues, scan memory, pushes, preloads |

The list behind the first column was not kept, so the columns may count differently. The aim of less code is missed: both steps added lines.

## What a review of 4816038 found

| fault | state |
|---|---|
| A rebuilt snapshot, up to 256 MiB, lost its reservation before its insert, which may be queued or never come. | fixed; no test |
| Each of 1,024 pushes could queue 16 MiB for a slow disk. | fixed: 32 may, and the others queue one chunk; no test |
| The rebuild ran between two appends, and so delayed the forwarding. | fixed |
| An edit of 0.25 to 2 MiB was a resumable upload, whose creation asks every node of the site. | fixed: it is one short body. Not timed. |
| A larger upload still asks every node, and an edit of 0.25 to 4 MiB still fetches a signature. | left |
| The rebuild of an arriving snapshot waits in no job queue. | left |
| If a forwarded prefix differs from the saved delta, the WAN carries the delta twice instead of 1.5 times. | left: the holder learns that only at the end |

The client of 0.2.0 saved three versions of the 13 real-size files to these nodes. That of 0.1.0 was not run here. By reading, a resumed upload and a hung holder
both fall back to the pull. But the independent check saw 3 of 31,000 saves, all streamed, fail with 503 while one other site was silent, two after 6.06 s. It did not
reproduce, and the cause is unknown. `fetch_from` turns every failure of a peer into `Absent`, so that message may hide another.

## Separate machines

Three nodes and a client of eight cores each, HTTPS, 80 ms and 1 Gbit/s, without other load. One run of three edits of the tuning files, so a cell has
about 20 ms of noise. Each is ms before, then after b034fac.

| | PNG | EXR | FBX | TIFF | zstd `.blend` | PSD | TGA | mean of 13 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| edit | 283, 241 | 285, 252 | 261, 253 | 263, 215 | 201, 229 | 282, 228 | 185, 158 | 212, 193 |
| first version | 512, 392 | 965, 675 | 931, 482 | 534, 416 | 301, 269 | 930, 710 | 584, 410 | 575, 445 |

The client's CPU time, whose code hardly changed, also fell by 12% between those runs. So part of the edits' gain is noise. The first transfer on new
connections took 1,019 ms for 32 MB.

| change | gain |
|---|---|
| The window of a push grows from 8 to 32 MiB while chunks return within two round trips. | first versions, with the rebuild moved aside: 60 to 86 MB/s for the EXR; 411 to 355 ms in the mean on one machine |
| Deltas are verified while they arrive. | **none that one machine shows**: all changes together gave 167 to 165 ms at 200 Mbit/s, and 178 to 180 at 1 Gbit/s |
| A preload faults in the next head's buffer. | the 10 to 15 ms of faults that a trace of a first edit showed in each verification; not timed alone |
| The test for streams rejects false headers early, and takes its samples in parallel. | a PSD at its holder: about 12 to 7 ms in traces |
| The check of the links no longer loads a snapshot under 16 MiB (3d8c7e1). | nodes' faults for the DDS: 17 to 3 MB. One trace had lost 50 ms there. |
| The command frees its pages while it waits (3d8c7e1). | the exit took 10 to 20 ms in traces; not timed alone |

A token delta's windows leave the client within 25 ms, after 60 ms of hashing and scanning. So there is little to overlap, and a small batch of windows keeps few cores busy.

Failed, as mean client CPU ms against 279: huge pages 315, no decay of free pages 280, and that with one arena 285.

## Final figures

3d8c7e1 on one machine, with files that nothing was tuned on, eight threads for each process, 80 ms and 200 Mbit/s, and three nodes. One run of four edits;
0.2.0 had two. The change and the zip used nine nodes and an unlimited link.

| | 0.2.0 | now | goal |
|---|--:|--:|--:|
| `save`, ms | 264 | 165 | 200, on separate machines |
| after every node has restarted, with the files in the page cache, ms | | 181 | 1.5 times that |
| all nodes' CPU ms; 0.2.0 with its background work | 1,357 | 225 | 250 |
| after that restart | | 711 | |
| the client's CPU ms | 486 | 206 | half |
| background CPU s, recompression plus first rebuild; eight versions | | 0.05 + 0.43 | 0.75 |
| stored; WAN kB, from `assets` with three edits | 534; 539 | 475; 478 | 5% more |
| three changes of 78 files, all on 16 cores, s | | 4.7, 4.0, 3.9 **miss** | 3.5 |
| their nodes' CPU s | | 60, 46, 46 **miss** | 25 |
| one entry of a 1.93 GB zip, nodes' CPU s, at a load of 70 | | 8.5, 7.4, 6.3 **miss** | 6 |

- **The change.** 78 single saves cost the nodes 18 s and the client 16, which is 2.1 s on 16 cores. The nodes fault in 12 to 14 GB, about 15 s, probably because
  concurrent inserts exhaust the pool of buffers. Not tried. The first change also has no copies of the bases, so the nodes make its token deltas.
- **The zip.** Three hash passes take 1.5 s. Its head is too large to cache, so each site also reads and copies the whole chain. Not tried.
- **The client.** Half of its time is the kernel's, for page faults and reads. Decoding both versions of a PNG is a quarter of that save's CPU time.
