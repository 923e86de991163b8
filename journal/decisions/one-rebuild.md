# One rebuild before the acknowledgement

**Problem.** Each of three sites rebuilt every version before it acknowledged, and each site's scrub rebuilt it again from a cold chain
within a day. Converting compressed streams alone took a third of the nodes' CPU time. A prototype that simply skipped the remote
rebuilds halved that time, but could store a delta that no node had rebuilt.

**Decision.** The first holder stores a client's delta as it is, rebuilds it, and issues a *confirmation*: the delta's BLAKE3 hash and
length, the hash of the base, and the hash and size of the content. Its push sends the delta at once, and holds back the last chunk, which
carries the confirmation. Another site stores that very delta without a rebuild if the content is new there, the policy keeps it on that
base, and the base's stored links have just matched their checksums. One such site rebuilds it later, from its disk.

## What each step costs

CPU ms for each MB of content, in one store, over 11 edits of each of 13 real-size files. The machine had a load of 70 to 100, so each figure has
about 10% of noise.

| | `.psd` | `.zip` | `.exr` | `.png` | `.fbx` | all 13 |
|---|--:|--:|--:|--:|--:|--:|
| first holder, cached head | 1.1 | 1.6 | 5.6 | 11.0 | 12.0 | 3.1 |
| first holder, cold, with its preload | 5.6 | 5.8 | 17.2 | 26.9 | 25.6 | 9.5 |
| another site that rebuilds, cached head | 1.0 | 1.5 | 5.6 | 10.8 | 11.5 | 3.0 |
| another site on a confirmation, first version of the code | 0.9 | 1.2 | 2.3 | 2.3 | 4.8 | 1.2 |
| the same, final | 0.2 | 0.4 | 0.5 | 0.5 | 0.5 | 0.3 |
| deferred rebuild, 11 versions in one pass | 0.7 | 1.3 | 4.1 | 7.2 | 7.8 | 2.2 |
| rebuild of one version from a cold chain, as in the scrub | 5.4 | 5.1 | 12.4 | 14.9 | 15.2 | 6.8 |

So an edit cost 3.1 + 2 x 3.0 = 9.1 before the acknowledgement, and 3 x 6.8 = 20.4 in the next scrub, which no benchmark runs long enough to
count. Now it costs 3.7, and then 2.2 to 6.8, depending on how many versions of the file share a pass.

**It costs something too.** The other sites no longer have the head in their caches, so an edit at another site than the previous one starts
cold: 9.5 in place of 3.1. With a quarter of such edits, as in the standard load, that is 1.6 more. A full chain makes every site choose another
base and rebuild, and the other sites are then cold as well.

## Wrong guesses

- **That skipping the rebuild made the remote insert cheap.** In the first version, a run at a tenth of the standard load took 30.9 ms/MB against
  31.9, a third of both being recompression, and large saves were slower: 238 ms at the median against 215. The remote holder counted tokens (13 to 60 ms for 30 MB),
  traced the read work (up to 59 ms) and checksummed the links (0.5 ms/MB), in series and *after* the confirmation. Before, all of that had overlapped with the first holder's rebuild.
  - The confirmation now has a digest of the hashes and lengths of the base's links. On equal links the work is equal, so only a site whose links differ traces it.
  - The links are checked when the push starts, which an empty chunk announces. The insert takes that result if it finds the same index entries.
  - Reads of 256 KiB in place of 4 MiB keep that check in the processor's cache. A separate content disk keeps the long reads.
  - The first holder traces beside its rebuild, and counts the tokens of all links in parallel.
- **That the rebuild could overlap with the round trip.** The other site commits the record in the request that it answers, and no record may
  precede the rebuild. So the wait is the longer of rebuild and transfer, plus one round trip.

## Options that were not taken

| option | why not |
|---|---|
| the confirmation in `Replicate` alone | A staged content would wait unpublished for its change, which may come hours later, and its push would expire. `Replicate` repeats it, for a delta that is not pushed. |
| confirming an encoding that the first holder has refined or made | Its maker would be the only node to rebuild it. So a byte-level delta is no longer refined; one whose copies are all aligned to 256 bytes counts as made from a signature, and still is. Stored bytes: 84.9 kB/MB against 84.1 in one pair of runs, and 69.3 against 71.7 in another. |
| confirming snapshots | An incompressible one costs as much to hash as to rebuild, the rebuild overlaps with the transfer, and it leaves the head cached. |
| the scrub as the deferred rebuild | Its cycle is a day's pause plus its own duration, it visits contents in the order of their hashes, and it ran at all three sites. It now verifies only the checksums of a new confirmed delta. |
| the first holder names the site that rebuilds later | If that site never gets the save, nobody does. Instead each site that skipped keeps an index row, asks the others before a pass, and leaves the work to one of a higher rank only while that has it pending. |

A pass starts after 15 s without a save, or after `deferred_rebuild_interval_s`. So in a run of 270 s it follows the load: it counts toward the
CPU time, but does not disturb the waits as it would every ten minutes.

## How it is tested

Random seeds keep clients' deltas in two of three runs, among their purges, repairs and disk faults. `scenarios/confirmations.rs` replaces bytes between the
sites. Each of these planted bugs fails its scenario: a confirmation without the delta's hash, without the base or without the target; one that is sent before the rebuild; no
check of the delta's own checksums, of the base's links or of the depth; and no deferred rebuild. No scenario plants a missing check of the read work.
