# Downloads send what is stored

**Problem.** In 49ab8a7 a node rebuilt, hashed and compressed every cloned byte, and matched two rebuilt contents for every backward
sync. The library had four ways to download (batches, one resumable delta, raw ranges, zstd chunks), two ways to resume, and a policy
that guessed the link's speed.

**Decision.** A download is the 2 MiB chunks of one *representation*, each an entry of `POST /v1/read`. The holder chooses the stored
encodings if they are compact, else a derived delta, else the rebuilt content. The client folds the links. No node keeps a download's
state, so each chunk fails over by itself, and one bitmap resumes every kind.

## Each change by itself

CPU seconds of one site's three nodes, and of the client, for the 13 files of the tuning seed with five versions. One run each, on a
loaded 32-core machine, so differences under a fifth mean nothing. Syncs are of three changes, with cold delta caches.

| step | clone: nodes / client | sync back: nodes | sync forward: nodes |
|---|---|---|---|
| 49ab8a7 | 4.6 / 1.3 | 18.5 | 2.3 |
| stored chains, with the head cache of the same day | 0.5 / 4.6 | 12.5 | 1.9 |
| only changed pieces are converted, and deltas are derived from the links | 0.4 / 3.5 | 4.8 | 3.5 |
| the codec prefers composing to encoding again; forward links are sent as stored | 0.3 / 2.9 | 2.7 | 0.06 |

Deriving made the forward sync *worse*: the links of the FBX file and of the compressed Blender file did not compose, and were encoded again.
A forward sync needs no computation at all, since the client can fold several deltas over its file.

On a fresh seed: 78 files (2.9 GB) and 20,000 small ones, one run each on that machine.

| CPU seconds | 49ab8a7 | new | goal |
|---|---|---|---|
| clone: nodes | 22.6, 19.0 | 2.4, 2.1 | 8 |
| clone: client | 9.7, 7.9 | 17.2, 17.6 | |
| three changes back: nodes | 43.0 | 14.0 | 10 |
| the same again, from the cache | 0.4 | 1.1 | |
| three changes forward: nodes | 6.5 | 1.4 | |
| three changes back: client | 18.9 | 11.0 | |
| one entry of a 3.9 GB zip, back: nodes | not run | 0.2 | 2 for half that size |

The machine's load was above 100, so the wall times (20.2 s and 4.9 s back, against a goal of 3) are no measurement. The cached and
forward rows of the new version are probably mostly listings of the 20,000 files; that was not profiled.

**The backward sync misses its goal.** An inverse needs the bytes that the edits replaced. They are scattered, so it decompresses most frames of
the snapshot (260 ms for the PSD, 420 for the plain Blender file) and tokenizes each changed piece (280 to 580 ms for TIFF, EXR, FBX and PNG).
Sending the whole stored chain would cost the node 30 ms, and the client's link tens of times the bytes. That is wrong for a remote artist, and the delta
is computed once for a site, so it was not done.

**A clone costs the client twice the CPU time**, because it now restores compressed streams. The studio has about 17 clients for each node.
On separate eight-core machines with HTTPS, the 13 files took 2.0 to 2.5 s (49ab8a7: 2.8 and 3.0) and 300 MB (376 and 391). With the client capped at
400 Mbit/s and one node dead, 314 MB took 6.7 and 7.5 s, which is 94% and 84% of the link for the whole command.

## Rules, and why

- **A chain of up to 1.5 snapshots is sent as stored.** Seven edits add 2% to 36% to a snapshot. The first limit was 1.25, which the FBX and the TIFF
  passed after seven edits. By estimate, half a snapshot takes a link of 1 Gbit/s somewhat longer than a rebuild takes eight cores.
- **A stored chain can leak.** A copy of a censored file has the uncensored one as its base. So the ancestors must be readable: the token reads
  every path, or they are in the file's log. Otherwise the client gets one encoding. For the same reason a base is named by a version and not by
  its hash alone: the differences of a delta reveal its base. It may be a version of any path with the same storage key.
- **No delta is computed across a rewrite.** Two chains that do not meet, and are both under half full, are not the result of the depth limit. It saves
  two rebuilds and a match that would find nothing. Its gain was not measured, since the generated files have no rewrite. Nodes still try, for the WAN.
- **Readers wait for a delta outside the job queue.** Inside it, 64 waiting readers would make the node refuse saves.
- **Only a representation of 64 MiB or more is rebuilt while it arrives.** Waiting reads occupy the thread pool; smaller files overlap with each other.

The code did not shrink. The files of this path went from about 2,480 to 2,870 lines, although three client modules, two caches and the second copy are gone:
`/v1/files`, `/v1/delta`, `/v1/chunks` and plain entries of `/v1/read` stay, and the choice of links and the disclosure check are new.

## One path, and its CPU time

Since 0f52742 and 0f13470, `/v1/delta`, entries with a base, backups and the parts of `/v1/files` all use one request between nodes, and share the site's cache.
Computed deltas have job queues of their own, and downloads half of the request memory, so syncs cannot refuse saves. Their effect under load was not measured.

78 files with five versions and 20,000 small ones, a fresh seed, `experiments/downloads/measure.py clones`. Two sites of three nodes were restarted before each run. Every process had a pool of
eight threads, the workspace was in memory, and the machine's load was 13 to 21 on 32 cores. The runs alternate.

| CPU seconds | cee8671 | 0a756f3 | goal |
|---|---|---|---|
| clone: nodes | 3.7, 3.3, 3.3 | 2.6, 3.6, 3.1 | 8 |
| clone: client | 18.4, 19.7, 19.3 | 18.4, 20.5, 19.0 | |
| three changes back: nodes | 10.7, 12.4, 11.7 | **10.5, 11.1, 10.7** | 10 |
| its wait, s | 1.9, 1.5, 1.7 | 1.5, 1.6, 1.6 | 3 |
| three changes forward: nodes | 0.5, 0.6, 0.7 | 0.5, 0.7, 0.5 | |

**The backward sync misses by 7%.** Compressing derived deltas at level 1 gave 11.8, 10.8 and 11.6 s against 12.1, 11.6 and 12.0 in another series; its cost in bytes was not measured.
A window of only copies now needs no zeroed buffer, which may explain the rest. The codec alone inverts these links in 7.8 s, on the tuning seed. Tokenizing is 15% of the nodes' profile.

**A clone still costs the client over twice the release's CPU time.** The client of 49ab8a7 took 7.7, 8.0 and 9.3 s, and the new nodes then 17.7 to 20.1, so the sum fell from 27 to 22 s.
The difference is 8 s of user time for conversion and folding. One side must do it, and the nodes' goal leaves them no room.

| also tried | result | adopted |
|---|---|---|
| rebuild a single download while it arrives, at any size | `get` of a first version on separate machines, mean ms: 281, 265, 277 against 281, 319, 297 | yes |
| a mutex around a clone's renames, which were 15% of a profile on ext4, mostly spinning | system time 13.0, 15.2, 16.0 s against 13.0, 16.1, 15.7, and a longer wait | no |
| cache no piece that one read covers, in chains of several links too | 3 to 8% more user time, probably because pieces were converted twice | only for one link, or one fragment |
