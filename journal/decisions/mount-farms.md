# A farm of mounts that leaves the catalog alone

## Problem

At [full size](../measurements/where-the-time-goes.md), none of 300 mounts had listed a tenth of five million files and read 1% after 140 s, and the depot's three replicas at each site were the limit.
A smaller run showed why. Each mount listed at its own number, so **all 67,013 pages were built for one reader**. And each directory that was read took 26 requests, each with a lookup at a replica.

## The least

For each mount of the full tree: 390 subtrees and the 360 directories above them, so 750 pages instead of 28,500; one request for each of 2,500 directories that it reads; and 107,000 requests of the kernel.
For each site: one reading of the tree, 27 CPU s over three replicas, and nothing for each further mount. A site's 100 mounts together read about as many files as the tree has, so no cache of versions would save most lookups.

## Options

| for listings | verdict |
|---|---|
| Each node follows the changed paths, and serves an older page of an unchanged directory | Every node would follow every depot, and the stamps' digest would need a range. |
| A mount uses the shared number, with the difference as overrides | Built, from the parts that a clone uses. The first 16 listings keep the mount's number, since a difference of 65,536 versions takes a second. |
| The client requests a recursive page, and discards it if it has a cursor | Each large directory would cost 4,096 files, 22 ms and a round trip. |
| The replica counts keys, and returns the whole subtree if one page has it | Built. All agents that descend from the root meet the same subtrees. Only `readdir` and prefetching ask for it, and it waits in the queue of later pages, which smaller requests pass. |

| for the lookup of a read | verdict |
|---|---|
| The holders' cache of versions | See above. |
| The client names the hash, and the node derives the key from the path | Copies share a key, so a known hash would give a hidden file's content. |
| The page's node serves the read | It would decode a page for each read. |
| A proof in the page | Built: 24 bytes for each file, only for mounts. It is a MAC of the history, path, id, content and storage key, and that key encrypted. It replaces only the record, so an invalid one costs a lookup. |

## Figures

`mount-farm --files 500000 --mounts 20 --distinct-numbers` on two sites of 12 nodes, so each mount does a tenth of the target's work. Development builds, at a load average of 170 to 270, which inflates every switch between threads.
The caches are empty. Each row is one run, and the times are CPU seconds.

| | pages: requested, built | read requests | a replica | another node | a mount's process |
|---|--:|--:|--:|--:|--:|
| before | 67,013, 67,013 | 129,050 | 32.5 | 19.8 | 9.7 |
| shared subtrees and proofs | 2,571, 1,505 | 109,620 | 4.9 | 3.6 | 3.1 |
| and one node gathers a batch of up to 256 KiB; fewer files are prefetched | 2,568, 1,502 | 11,387 | 4.2 | 2.8 | 1.5 |
| the same mounts again, at new numbers | 2,583, 694 | 11,306 | 1.5 | 1.1 | 1.4 |

A replica's time above that of another node is the catalog's share: 12.6 s before, 1.4 s after, and 0.4 s once the site has the tree. The 694 pages are each mount's first 16, its differences, and directories of a new shared number.
The calls to replicas were not counted. By the code they were four for each page and one for each read request, 400,000, and are now about 6,000.
Shared subtrees and proofs were built together; the first accounts for the pages' column.

**Prefetching.** After half a directory, a mount fetched the next, which this farm reads one time in ten. It now counts such directories, subtracts two for each that a scan reaches, and at 32 only marks them.
A directory of up to 32 files is one batch.

**Attributes.** `readdirplus` made the kernel create an inode for each listed file: 1.1 kB by its slabs, or 27 GB for 50 mounts. Files now have attributes only while lookups follow the listings.
I expected a third less CPU time, since `getdents` and the unmount were 32% of the profile. They fell to 11%, but each file that is read now takes a lookup, and the sum for ten mounts and their programs went only from 22.0 and 22.3 s to 20.5 and 21.9.
It stays for the memory. `READDIRPLUS_AUTO` would not do: it always uses the first request of a directory.

## At full size

One run of 300 mounts on twelve machines, beside the saves. It was built without any link-time optimization, which doubled all user CPU time, and site b was still failing after the pause of a replica.
At sites a and c every mount had listed its tenth after 60 to 75 s, with half of its machine's cores in the kernel. Each then read about 700 files a second, so all would have needed 70 s more; the run ended first. At b they listed 8 to 16% in that time.
A directory's reads take 28 ms there: two hops, the slowest of ten holders, and 40 requests of the kernel. No prefetching can predict a random directory.
A mount that was stopped during a read printed a panic, since `JoinSet::join_all` takes the runtime's shutdown for one. That is fixed.

## From 3 to 12 nodes

**Listings meet the goal of 3.** `large-tree --files 200000 --sites 2 --steps farm --agents 10 --duration-s 15`, without parity, ran once for each size on an idle machine. It now subtracts the saves' CPU time.
The agents got 31.3 million files for each CPU second of the busiest node with 3 nodes, and 104.9 million with 12: 3.35 times. The saves' p99 beside them was 1.12 and 1.07 times that without them.

The same 20 mounts with empty caches, three alternating runs: the busiest node used 9.5, 10.6 and 9.6 CPU s with 3 nodes, and 3.5, 3.9 and 3.8 with 12. That is 2.5 to 2.7 times, but the three nodes also had 0.3 cores of background work each, which I did not subtract.
Without it the ratio is probably below 2, so **this mix misses the goal of 3**: a fixed third of the busiest node's time is the first reading of the tree, and a batch needs calls to ten nodes instead of two.

## What stands in the way

- **The 17th listing waits for the shared number**, and for its difference. On an idle machine, with a million files, 5,000 small files took 2.43 s cold, then 1.42 and 1.30 s, against a goal of 1.4; the earlier code was not run there.
  With 40,000 files on a busy one, six runs each took 0.60 to 0.97 s before and 0.54 to 1.65 s after, the first the slowest. Listing at the mount's own number meanwhile would hide the wait, but adds load just when the replicas are slow.
- **The kernel's round trips**: two for each directory, and two for each file that is read. Half of a mount's CPU time is in the kernel, and half of that switches threads.
- **A tiny file costs the nodes 250 µs**, mostly one call to its holder. The files of a directory are spread over all nodes, so few of those calls share a packet. A key for each directory would change the placement of all contents.
- A mount keeps about 700 bytes for each listed file, until the kernel forgets its directory.
- A new shared number of the highest level, every two minutes at 500 saves a second, makes later mounts build their subtrees again.
