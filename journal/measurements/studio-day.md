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
4. **The release of a lock**, two more WAN round trips for a fifth of the saves. It now [travels with the save](../decisions/locked-saves.md). That change alone, at 30c1170, took the
   ratio of saves from 4.9 to 2.9 and their p50 / p99 to 160 / 839 ms, at 47 saves/s of 25 MB for 120 s. Syncs stayed at 3.1.

## What else was, at d43b30b

The nodes' processors and disks are not: they were 20% and 4% busy.

- **First versions**, at 6 to 9 times their limit at p99 for 10 to 100 MB, as saves and as fetches. They share the links with each other and with
  the largest files, and the limit assumes an idle link. Not profiled further.
- **Cold compressed bases**, which cost a full read before the save. See [cached heads](../decisions/cached-heads.md).
- **The machines.** One node lost a core to other tenants, and its site had the worst tails. The first touch of a page cost 4.5 ms for each MB.

## Thirty-six nodes

One run of 90 s at 3279bc3, without the 2 GB file: 3 sites of 12 nodes, 27 replay generators, 6,000 polling clients, five fetches of each edit and
about one of each new file. About 520 saves/s were offered and 417 done, with a mean of 23 MB; 568 changes found no idle file. Nodes used 3.4 to 6.9 of
their 8 cores and received 28 to 169 MB/s. Workspaces saved in 352 / 3,277 ms (ratio 13.0) and synced in 258 / 938 (14.8), and none failed.

The replay figures are from 21 generators, since six had not finished when the results were copied. 546 of their reads and 9 saves were refused for
one user's share of request memory: all generators use one token. A node spent about twice as much CPU time for each saved byte as in the small cluster.
The cause was not profiled; the cached heads of 1,900 files may not fit.

## Where the tail comes from

At 4d49220, nine nodes took 115 saves/s of 18 MB for 60 s, with five fetches of each edit, on 3.6 to 5.2 of their 8 cores. No request failed. Workspaces had ratios of 7.8 for saves
and 2.4 for syncs. `--samples` allows a split of the replayed one-file edits by what else was in flight when they began. Cells are p50 / p90 / p99 of wait / limit:

| in flight | files under 5 MB | larger files |
|---|---|---|
| neither | 0.8 / 1.1 / 1.4 | 0.7 / 1.4 / 2.2 |
| a first version of 0.5 GB | 0.8 / 1.0 / 1.7 | 0.8 / 1.5 / 7.3 |
| a change of more than 15 files | 0.8 / 1.3 / 2.7 | 0.9 / 2.3 / 4.7 |
| both | 0.9 / 1.2 / 2.7 | 1.2 / 3.3 / 7.3 |

So the tail is made by bursts, not by the mean load. A change of 200 files is 5 GB to hash at each site, which is several seconds of all 24 cores there, and a first version of 0.5 GB fills a link for 2.3 s.
The limit leaves a tiny save 50 ms beyond its round trip, of which it needs 20 when idle.

| idea | why it was not built |
|---|---|
| Round-robin between users in the job queues | A client has at most 16 files in flight, so about five of a large change wait at a node. The order of arrival is nearly that already. |
| Serve both ends of a queue in turn | The same; and running jobs, not waiting ones, hold the cores. |
| A connection of its own for deltas | They have one. |

What remains is preemption: a priority for short jobs on the cores and in the link's queue. Neither was tried.

**The machines limit what can be learned.** In the next run, at 46 saves/s, one node lost 4.2 of its 8 cores to other tenants, and the others 0.1 to 0.9. The ratios were then 7.7 and 8.1, worse than at 115 saves/s,
and nearly all of the slowest saves came from that node's site. A difference of less than a factor of two between single runs means nothing.

## The whole table, at f75ac0b

The binary lacked only that commit's two fixes of renames. `docs/performance.md` has the rows. Three clusters ran side by side on 88 machines; nodes lost 0.1 to 0.6 cores to other tenants.
The 2 GB file was left out, because it would have filled the nodes' disks, so the mean size was 19 to 30 MB in a period instead of 31.

- **Ten minutes on 3 × 3.** Faults lasted 45 s in periods of 100 s. A node used 2 cores. Only site c had errors, while it was cut off; its workspace generator then ended with status 1, and saved little in the last period.
  The p99 wait of saves was 1.5 times the healthy one with a hung node or a cut site, and 3 times with a killed one. The power loss dropped no unsynced writes.
- **3 × 12.** 464 and 438 saves/s were done of 522 offered; 731 changes found no idle file. A node used 4.8 cores for 39 saves/s of 23 MB, against 4.4 for 38 of 18 MB on nine nodes, so the earlier doubling of CPU time is gone.
  Three of 23,000 replayed saves, which do not retry, failed: two timeouts and one expired receipt. With a node killed, the replayed saves' ratio went from 8.5 to 9.3; the workspaces' 25.8 is the second worst of 172 samples.
- **The morning sync** moved 240 GB in 43 s, or 2.1 Gbit/s for each of 21 generators. The capacity of their links was not measured in this run, so there is no roofline. The replayed saves' p99 went from 695 to 2,426 ms, which misses the goal of twice;
  they share those links. That of the workspaces, on other machines, rose by 13%.
- **3 × 100**, eight or nine nodes on a machine, 20 s: no error. Workspaces beside that load locked in 208 / 254 ms. With 33 nodes on a machine, three of six generators were overloaded.
  On one busy machine an idle node used 1.5% of a core at 3 × 3, and 0.6% at 3 × 100.
- **Four saves a second** of 10 MB from one machine, at 200 Mbit/s, still gave ratios of 2.1 for saves and 2.6 for syncs, and 4.2 for polls. So bursts explain the tail above 2, but not the rest.
  That is in the command or its machine, where the generator also writes and hashes files: in the 3 × 12 run at 45 saves/s, replayed saves had 1.2 and reads 0.5. It is the next thing to profile.
- The alternating runs of `run studio`, and the tiny saves of the new code, were cut off by time slots that were too short. They gave no figure.

## Wrong guesses

- The three catalog replicas of the busy depot were expected to be next. From an idle client at 50 saves/s, heads, listings, feeds and locks took
  5 to 6 ms at the median and 10 to 23 at p98. A tiny save took 111 and 121 ms, and a tiny sync 38 and 68.
- The first runs put workspaces and replay on the same machines. The generator's own transfers then doubled every small wait.
- A fixed start time lost one generator in each of two runs to a slow preload. They now start at a barrier.
