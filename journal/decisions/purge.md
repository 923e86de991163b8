# Purge

**Problem.** A leaked key could never be removed. Both sets only grow, and every mechanism of the cluster exists to bring a missing
content back: repair, handoff, audits, old disks and late deliveries.

## When a node may erase

A record that a node can see may be unacknowledged. If it vanishes with a disk after one site has erased, the content is short of a
copy and nothing says why.

| option | result |
|---|---|
| erase on sight | Unsafe, as above. The scenario `purge_that_only_one_site_has_recorded…` builds that state. |
| a second, confirming record | Safe, but if the origin dies between the two, every node must be ready to finish the purge. |
| **erase once the record has a change number** | Chosen. A numbered change never vanishes, and the depot log already finishes what a dead origin began. It needs a majority of sites, like tags. |

So a node has two sets. It refuses reads and saves of every content whose record it sees, and erases only the numbered ones. The
origin announces a numbered purge to all nodes; a poll of the change feed every 4 s covers those that missed it.

The set is in memory on every node, at about 100 bytes a purged content. It grows with purges, not with files.

## A site that has not heard of it

A cut-off site must keep serving reads and its own saves, and cannot know of a purge or a revocation elsewhere. Only a lease would stop it, and that ends reads in every partition. So the commands tell the truth instead.
Every node is told at once, and confirms when a quorum of its own site has the record: one that knew it only in memory would forget it at a restart. The reply names the nodes that did not confirm, and the
command exits with 4. A node that is down looks like one that is cut off, so it is named too. HTTP keeps 201 and 204, because programs of 49ab8a7 expect the latter during an outage.

| caveat | change |
|---|---|
| Across a cut link, a node without the record asked the holders and answered 503. | A holder refuses a purged content, and the node passes on the 410. |
| A save of a purged content was stored and pushed before its refusal. | A stated hash is checked first. Without one, the content is known only after its last byte; the insert then meets the tombstone. |
| A workspace saved a copy of a purged file under a new key, since a refused base never failed a save. | It drops only the similar bases, and so the copy is refused by name. |
| No purge could name the content of a failed save. | `purge PATH --hash`. Erasing all unnamed contents of a key was rejected: an acknowledged version of another site may name one. |
| A starting node that reached no replica showed its status to a revoked token. | It answers 503. The other nodes still report it. |

## Races with inserts

The first plan marked the content in memory, so that no new delta took it as a base, and then rebased. That needed hooks in base
selection. Instead the store rebases optimistically, lists the dependants again under the writer's lock, and appends the tombstones
under that same lock. An insert that overlapped finds its base's tombstone at its own append and fails with `MissingBase`, which every
sender already handles. The whole guard is one check at the only two calls that append a content.

A dependant moves to the nearest other link of its own chain. A sibling that has just become a snapshot would often be a smaller
base, but it has the same rank, which invariant 2 forbids. So the purge of a root with many direct dependants makes each a snapshot.

## Finding every copy

Recompression, repair and handoff leave superseded records of a content in segments that compaction leaves alone, since they have
under a quarter of garbage. A test with three such copies showed that removing the live record is not enough.

| option | cost |
|---|---|
| compact every segment with garbage | rewrites nearly the whole log, because the follower's cursors leave garbage everywhere |
| index the superseded records | an index write for each, and nothing for the data of earlier releases |
| search only segments with counted garbage | misses a segment whose removal a crash undid after its count was dropped; saves little |
| **search every segment, compact the hits** | Chosen: one sequential read of the inline records for each batch of purges, at half duty |

A test that also reads the nodes' open descriptors found the secret in an unlinked upload spool after the files were clean. Finished
uploads and idle transfers are now dropped at each purge.

## The preview, and the bytes that no version names

Both need a map from contents to versions, which the catalog lacks. Adding one costs an index write in every save, for two rare
questions. The preview instead reads the replicas' logs in pages. The measurement reads them into a Bloom filter of at most 32 MiB,
and pauses 20 ms for each stored content between runs, so its share of the time does not grow with the store.

## What the simulation found

Three in ten random seeds purge versions that clients still use as parents and copy sources.

| finding | cause | change |
|---|---|---|
| a purge gave no answer within 10 s | the save and the wait for its number each had a whole timeout | one deadline |
| `pending_replication` never reached 0 | the only surviving site cannot number the record | it is not counted while one site is active |
| a node "had not erased" | a flipped byte in a tombstone, which the checker's rebuilt index lost | none in the node, which writes it again at the start or recovery that loses it; the checker accepts a store with a recorded loss |
| the same, in 2 of 60,000 seeds | a replay reserved the purged id as the lost base of a damaged dependant | it skips an id with a tombstone |

## Real files

13 real files with 8 versions each (3.9 GB, a fresh seed), stored in 344.9 MB at a site, without recompression:

| purge, in every file | rewritten at a site | stored afterwards | `verify` |
|---|---|---|---|
| the fourth version | 122.6 MB | 344.7 MB | 182 copies, none failed |
| then the first, which is the snapshot | 341.1 MB | 338.7 MB | 156 copies, none failed |

The rewritten bytes include the other contents of the compacted segments.
