# Spare copies

**Problem.** A site holds each content once. With its owner down, a read crossed the WAN, and a save took two round trips or the whole file. [Forwarding](dead-holder-saves.md) saved the upload, but left the
client's site without its own save: once that site was cut off too, a read got 503, against promise 4 and invariant 3.

**Decision.** An owner sends the stored chain of each content that is saved, or about to be edited, to the first fallback holder. That node keeps it in a second `ContentStore` in its data directory, outside
the disk set, and reads use it. Before an insert or a receipt relies on it, its chain is copied to the ordinary store. Forwarding is deleted.

## How each condition of a derived copy is met

| condition | how | planted bug that a scenario catches |
|---|---|---|
| never counted; audits ignore it | Another store, which only `access_readable` and the promotion name. | `audits-count-spares`, `receipt-for-a-spare` |
| durably promoted, whole | An ordinary insert of each link, under the sync of the receipt. Its rebuild is deferred. Repair never promotes. | `promotion-without-sync` |
| checked before use | The owner confirms each stored link by BLAKE3, base and target. Reads and the promotion check the checksums, and the save rebuilds through the chain. | `spare-without-digest`, `spare-promoted-unchecked` |
| gives its space to saves | `SharedVolume` reports derived bytes as free, and removes them when a write meets a full disk. So no reserve check changed. | `spares-keep-their-space`, `spares-leave-no-margin`, `spares-exceed-their-budget` |
| obeys purges | The eraser purges that store like any other. A start removes every file, so no old disk brings one back. | `purge-skips-spares`, `start-keeps-spare-files`, `purged-link-becomes-a-spare` |

The eleven bugs were run from one build, each behind an environment variable; `plant_bugs.py` has the same edits. A fifth of the random seeds have no spares, a fifth a budget of 100 KiB, and in a fifth their files are damaged at every site.
1,200 seeds had one violation, [without spares](../bugs/storage/late-failing-fetch-misses-review.md). The durability checker now also requires the client's own site.

## Against forwarding

| while the owner is down | forwarding | spare copy | neither |
|---|---|---|---|
| WAN round trips of a save, with its signature | 3 | 1 | 2 to 3 |
| the client uploads | the delta | the delta | the whole file |
| readable at its site after a cut | no | yes | yes |
| a read of an older version, a clone | WAN | local | WAN |
| needs | three sites | the chain was in use since the fallback's start | |

So forwarding would still save the upload for a file without a spare, but only by breaking the promise.

`experiments/failover/measure.py` with a killed holder, in ms. The machine had a load of 70 to 160, and gave a cluster about one core, so only the best samples say anything:

| best of the four cells after the fault | forwarding | spare copy | healthy |
|---|--:|--:|--:|
| save of 3 MB | 366 (one run) | 389, 180, 143 (three runs; the first beside another load, with a worst cell of 2,521) | 130 to 482 |
| save of 24 MB | 338 | 330 | 280 to 325 |

A trace of the 3 MB save shows one round trip, and 17 ms for the signature with its promotion, against 4 ms. The simulation counts the round trips.

## Cost

One run at full size (3 x 12 nodes, 500 saves a second, separate machines), against an earlier one without spares:

- **CPU.** Writing the files takes 3.4% of the nodes' time. The hashes and the transfer were not separated. A local pair of runs with and without spares was spoiled by other load.
- **LAN.** A node sends 93 MB/s in place of 45. Each stored byte crosses the LAN once more, and a file's first use sends its whole chain.
- **Disk.** The stored bytes of the chains in use once more, up to `spare_bytes_max`, and never synced.

In that run a killed or paused node changed the waits little, but they were far over the goal without a fault too (p99 of wait / limit: 8 for saves, 7 for syncs). **The goal of 1.5 is not shown.**

## Options that were not taken

| option | why not |
|---|---|
| a flag in the ordinary store | Promotion would copy nothing. But every count, audit and handoff needs a filter, and eviction would compact the segments of real contents. |
| durable spares | A format, syncs beside those of saves, and disks from before a purge or a restore, for the first minutes after a restart. |
| unnamed temporary files | One descriptor each, and neither an operator nor a test sees their space or their bytes. |
| rebuilding each link in the promotion | 420 ms of CPU time for 24 MB at depth 8, which had ruled spares out before. |
| spares for chains that are only read | A farm's clone would copy the whole tree at the peak, and evict the artists' chains. It needs a second class of eviction. |
| a spare at the second fallback while the first is down | It copies whole chains during the fault, for a second fault. |

## Wrong guesses

- **That a forwarded first save took a third round trip.** It was a known issue with an expected failure. The same bound then failed on a spare, and its trace showed one round trip and a job that the simulation had stalled, as it does one in 200 for up to 400 ms.
  The old failure was probably that too. The test now has round trips of 1,200 ms.
- **That any holder's chunk is as good as another's.** An owner recompresses, and its spare stays as it was. At full size two reads failed around a pause, after three restarts of their download; probably the two holders had answered in turn.
  A chunk of another encoding now makes the node ask the other local holders first.

## What stands in the way

- A file's first save after the fault copies its chain, and rebuilds from a cold base: 9.5 CPU ms/MB against 3.1. A hard link would avoid the copy on one volume.
- The returning owner rebuilds every promoted link from a cold chain in the handoff, although it has most of them. At full size a restarted node used five cores for 45 s, its own catch-up included. See [a returning node](returning-node.md).
- The versions that were saved during an outage, and all after the fallback's restart, get their spares only with the file's next use.
