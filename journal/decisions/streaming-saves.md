# Streaming a large save

**Problem.** A 2 GB incompressible first version took 173 s over a 200 Mbit/s link; the limit is 88 s, of which
80 s are the link's. The upload (about 40 s on that LAN), the encoding, the local insert, the WAN transfer and the
remote insert ran one after another. The remote also wrote the bytes twice, to a temporary file and to its store,
and synced 2 GB at the end.

Figures are from three sites of three four-core virtual machines, 80 ms and 200 Mbit/s between each pair of sites,
unless they say otherwise. Their LAN moved 48 to 56 MB/s on one TCP connection, and 56 to 81 MB/s on four.

## Options

| option | verdict |
|---|---|
| Give the insert a source whose reads block until the bytes arrive | No. A slow client would hold every thread of the codec's pool, and the one-threaded simulation could not run it. |
| Start the save's rounds with the upload | No. Their deadlines assume a complete input, and a resumable upload spans requests. |
| The receiver pulls a growing file | No. Its first request arrives a round trip after the announcement, which a 5 MB save cannot hide. |
| **Speculative work beside the unchanged protocol** | The holder encodes parts as they arrive and pushes the result. The save uses that work if it matches, and otherwise starts from the spool. |

These were rejected on paper, not measured. Because the work is speculative, no invariant depends on it: both sites
still rebuild the stored form and check the hash, and the remote syncs and commits only on the message that follows
the local sync. The remote's insert starts on the last chunk, in parallel with the local one. That chunk is held back
until the hash has been compared with the client's, so `hash_mismatch` still means that nothing was stored.

| `large-save`, 2 GB | time, s | p99 of small saves beside it / quiet | slowest small save in each 30 s, ms |
|---|---|---|---|
| before | 173 | 1.34, 1.73, 1.13, 1.14, 1.12 by 30 s step | |
| `9674f90` | 84.4 | 144 / 112 ms = 1.29 | 151, 204, 143 |
| `f4a22de`, on noisier hosts | 84.0 | 153 / 125 ms = 1.22 | 391, 153, 130 |

The overlap, the spool that becomes the stored file, and the writeback of each 4 MiB were added together, and their
separate gains were not measured. The slow small saves fall into the first 40 s, while the upload fills the LAN
interface of the one load generator: reads, which never cross the WAN, had a p99 of 27 and 36 ms against 9 and 16 ms.

## What the tests found

- A save could overtake the start of its own encoding. The holder then stored it the ordinary way, and the late
  encoder pushed the same bytes again. The save now waits up to 100 ms for that start.
- The encoder of an aborted upload went on retrying its reads for a second, with its file open.

## Mid-size saves

`run fullsize --versions 300 --rates 5:0 --routing client` sends deltas, so the LAN is not its bound. Its saves of 1 to
100 MB had a p99 of 2.1 to 2.6 times the limit.

- Wrong guess: the WAN. Bulk connections did have bandwidth estimates of 15 to 45 Mbit/s, and
  [transport.md](transport.md) describes the changes. They left these ratios at 2.1 to 3.8. The same saves were slow in
  every run, and also on one machine with no WAN.
- The profile pointed to the rebuild of edited text. New text matches short pieces all over the base, so each 1 MiB window of a
  deep version needs most 1 MiB frames of the snapshot. Every thread decoded them for itself, and above 12 MB they did
  not fit the cache. A save makes up to seven such passes at the holder and four at the remote site.

| bytes decoded / size, for the worst view of a chain; six cores | 6 MB text | 11 MB text | 69 MB text |
|---|---|---|---|
| before | 6.3 | 9.6 | 12.1 |
| one decode of a frame for all threads, and a cache that holds a 16 MiB snapshot | 2.6 | 3.4 | 12.3 |

Two more changes followed: threads start at different frames instead of waiting for the same one, and an input of up
to 16 MiB is rebuilt once instead of for each pass.
They were measured only together with everything above.

On one idle 32-core machine with 3 sites of 3 nodes, `f097fc9` against `1592991` (which also has other changes, such as
another allocator), alternately:

| | before | after | limit |
|---|---|---|---|
| raw `PUT` of a half-compressible 2 GB first version, s | 18.8, 5.2, 5.3 | 2.6, 2.5, 2.5 | 8 |
| raw `PUT` of its 2% edit, s | 4.5, 2.2, 2.3 | 1.9, 1.7, 1.8 | 8 |
| `fullsize` at 5 saves/s, raw, 1 to 10 MB: p50, p99 ms | 32, 152 | 24, 105 | 67 |
| the same, 10 to 100 MB | 97, 1,368 | 76, **2,056** | 165 |
| through the client library, 1 to 10 MB | 41, 170 | 35, 178 | 67 |
| the same, 10 to 100 MB | 65, 204 | 67, 205 | 165 |

So decoding less did not move the tail of the client's saves, and `fullsize` still misses. The slowest raw save became
slower. A likely cause, not confirmed: new text in a large file gives many false candidates, each of which decodes base
frames, and a streamed batch of 16 windows waits for its slowest window more often than a batch of 64.

## Not done

- A client's delta is not streamed, because the holder may encode it again. The client avoids the worst case, a
  rewritten file, by sampling it and sending it raw. A rewrite that compresses to less than half still goes as a delta.
- A raw rewrite of a file with a parent is streamed as a delta without copies, since the holder cannot know that before
  the end. Each site then encodes it again as a snapshot.
- The 69 MB case above, whose 128 KiB frames do not fit any cache.
- Relaying through the first remote site, for an origin whose sites share one uplink. Here each pair had its own link.

[large-save-load.md](../measurements/large-save-load.md) continues with the mid-size saves, rewrites, and 50 saves a second.
