# A studio's day

**Problem.** The p99 of real saves and syncs, at peak and with a node failing, had never been measured. `asset-load` gave each file a
workspace, so it needed a core for every two saves a second, and ran for 20 s.

## The workload

| question | chosen | rejected, and why |
|---|---|---|
| How can one machine send 15 real-size saves a second? | It replays deltas that `record-histories` encoded once. That takes 0.3 cores. | Real workspaces for everything: about 40 cores and 100 GB of working files for 50 saves/s. |
| How do 15 versions last ten minutes? | A file whose history has ended is replaced by a new one, which also gives the first versions. | Going back and forth in a history: the store already has those contents. |
| How do copies of one history differ? | A suffix of 4 KiB, which every delta copies from its base. The hash continues from a saved BLAKE3 state. | No suffix: caches and Save As would find equal contents. A prefix: it hides the format. |
| How is every fetched delta checked? | Each distinct one is applied once, after the load. | Applying each: as much work as a real sync. |

The deltas of the `.glb` and the `.fbx` did not copy the suffix, so their copies are equal. Histories under 15 versions made one save in
ten or eleven a new file, not one in fifteen. Replayed deltas are already refined, so they cost the origin less than a client's do.

The inputs were the 13 real-size files from a new seed, the 112 small game assets, and two `tar` archives of the 13 files (0.5 and 2 GB).
The machines were virtual, with eight cores, HTTPS, 80 ms and 1 Gbit/s for each node between sites, and socket buffers of 32 MiB. One TCP
connection carried 0.5 to 1.9 Gbit/s inside a site and 725 Mbit/s between sites. Limits include each delta's time at 1 Gbit/s.
The farm fetched every edit once at each site, and half of the new files, because one generator's link could not carry them all.

## Runs

Waits of real workspaces, in ms; the ratio is the p99 of wait / limit over all sizes. Each row is one period of 100 s with about 240 saves,
so a p99 is nearly the worst sample. Each fault lasted 45 s.

| commit, saves/s | period | save p50 / p99 | ratio | sync p50 / p99 | ratio | failed commands at connected sites |
|---|---|---|--:|---|--:|--:|
| 48def42, 47 | no fault | 220 / 1,999 | 6.8 | 81 / 1,556 | 3.2 | 0 |
| | no fault | 234 / 4,751 | 17.3 | 70 / 408 | 2.9 | 0 |
| | a node hangs | 208 / 1,819 | 6.4 | 70 / 518 | 2.9 | **2** |
| | a node is killed | 209 / 4,112 | 10.1 | 72 / 782 | 7.1 | 0 |
| | a node loses power | 239 / 5,472 | 21.3 | 92 / 860 | 9.8 | 0 |
| | a site is cut off; one node's disk fills | 205 / 3,785 | 11.8 | 75 / 672 | 5.3 | 0 |
| d43b30b, 48 | no fault | 214 / 1,204 | 4.9 | 83 / 1,737 | 3.2 | 0 |
| | a node hangs | 249 / 1,556 | 7.4 | 87 / 864 | 4.6 | 0 |
| | a node is killed | 201 / 3,555 | 5.6 | 67 / 2,163 | 3.6 | 0 |

The mean version had 26 MB in the first run and 32 MB in the second. No check found a wrong answer. In the first run two generators ended
before their farm's deltas were applied, and in the second one did. The power loss dropped no unsynced writes; the independent check covers those.

## What was the bottleneck

1. **Token conversion**, at 7ea4b46: 55% of the nodes' CPU time, and 2 to 4.6 cores for each node at about 25 saves/s. Converting only changed
   pieces, with cached heads, took a node to about 1.5 cores at 40 to 50 saves/s.
2. **Syncs that waited for a number.** A busy depot always has an unnumbered change, so every `sync` crossed the WAN: 70 to 100 ms with nothing
   to do. With one poll it took 28.
3. **One job queue for users and replication.** While a node hung, 115 to 129 jobs waited at one holder. Replication is never refused, so users'
   saves were, for longer than the 15 s that they retried. Users, replication and repair now have their own queues, and a client retries an overload
   eight times as long. Both changes went in together, so neither has a figure of its own, and one run without a failure is weak evidence.
   Last-in-first-out order was considered: it would starve a large change under a lasting overload.

## What still is

The nodes' processors and disks are not: they were 20% and 4% busy.

- **A save of a locked file waits for the release of its lock**, two more WAN round trips. A fifth of the saves have one, and the slowest tenth of tiny
  saves took 290 to 320 ms. That alone puts the p99 of every small class above twice its limit. Releasing in the background would let `save`
  return while a colleague's `lock` is still refused; the release would have to travel with the commit. Not built.
- **First versions**, at 6 to 9 times their limit at p99 for 10 to 100 MB, as saves and as fetches. They share the links with each other and with
  the largest files, and the limit assumes an idle link. Not profiled further.
- **Cold compressed bases**, which cost a full read before the save. See [cached heads](cached-heads.md).
- **The machines.** One node lost a core to other tenants, and its site had the worst tails. The first touch of a page cost 4.5 ms for each MB.

## Thirty-six nodes

One run of 90 s at 3279bc3, without the 2 GB file: 3 sites of 12 nodes, 27 replay generators, 6,000 polling clients, five fetches of each edit and
about one of each new file. About 520 saves/s were offered and 417 done, with a mean of 23 MB; 568 changes found no idle file. Nodes used 3.4 to 6.9 of
their 8 cores and received 28 to 169 MB/s. Workspaces saved in 352 / 3,277 ms (ratio 13.0) and synced in 258 / 938 (14.8), and none failed.

The replay figures are from 21 generators, since six had not finished when the results were copied. 546 of their reads and 9 saves were refused for
one user's share of request memory: all generators use one token. A node spent about twice as much CPU time for each saved byte as in the small cluster.
The cause was not profiled; the cached heads of 1,900 files may not fit.

## Wrong guesses

- The three catalog replicas of the busy depot were expected to be next. From an idle client at 50 saves/s, heads, listings, feeds and locks took
  5 to 6 ms at the median and 10 to 23 at p98. A tiny save took 111 and 121 ms, and a tiny sync 38 and 68.
- The first runs put workspaces and replay on the same machines. The generator's own transfers then doubled every small wait.
- A fixed start time lost one generator in each of two runs to a slow preload. They now start at a barrier.
