# Finding missing content without comparing content sets

**Problem.** Both sets need anti-entropy whose cost follows the difference. The catalog has three
replicas of the same partition to compare. Content does not: each site spreads it over a different
number of nodes, so no two nodes hold the same subset, and a content has no time by which recent
differences would cluster.

**Options.** Only the third was built; the others were rejected on paper.

1. A digest tree over storage keys for each of 65,536 slots, compared across sites. A busy site always
   differs in hundreds of random slots, so it never idles. It also finds only hashes, and a delta needs
   the parent.
2. Following the content logs of remote nodes. Each node would need a cursor at up to 100 nodes of each
   other site, and every save would be announced over the WAN a second time.
3. Deriving the content from the catalog. Each node follows the logs of its *local* catalog replicas and
   fetches what it owns and lacks. No WAN byte is spent on finding a difference, the log's order puts
   bases first, and the record names the parent. The cursor lives in the content store, so a rolled-back
   disk rolls it back too.

**What it cost.**

- A disk fault must end only when the content is back, but the erased node may not know yet of a record
  that another site holds. Hence the audit: the local catalog is reconciled with every site first. It
  needs every local node, so one dead node keeps a restarted neighbour's `pending_replication` at 1.
- The content of a failed save is not replicated. The simulation showed that a damaged copy of one then
  stays pending forever, and that a delayed commit can rely on a copy that was lost meanwhile; see
  `simulation.md` for both fixes.
- A change of the site's placement makes every node read the logs from the start, over the LAN.

**Catalog reconciliation** orders changes by time for the same reason that ruled out option 1: recent
differences then fall into one or two small ranges. I first planned log cursors for the catalog too. They
cost an id per save for each of the eight other replicas, and an erased replica invalidates every cursor
into it; digests need no state at all.

**Measured.** On separate one-core machines 80 ms apart, a site with three empty disks was `ready` 13 s
after its start with about 93,000 versions to fetch, and held all their content (50 MB stored, 2.7 GB
rebuilt) when it was first polled, within 25 s of its start.
