# Batches of small files

**Problem.** The first save of many small files cost 151 µs of the nodes' CPU for a file at each site, against a goal of 60, and sent 0.94 of its stored bytes to each site, or 2.7 with 12 nodes a site.

**Roofline.** A file of 700 bytes needs, at a site, one decompression or compression, one hash and one append (about 10 µs), and three catalog records with their decoding (3 × 5 µs). About 25 µs, then, and 440 bytes over the WAN: its snapshot, and its record.

## What each change gained

`deltastore-bench large-tree --files 200000`, three sites of three nodes, 80 ms, release builds. These are single runs at a load average of 70 to 120, where the code from before takes twice the CPU time that it took on a quieter machine.

| | CPU µs for a file at each site | WAN / stored bytes | s |
|---|--:|--:|--:|
| before | 313 | 0.96 | 108 |
| batches | 177, 184 | 1.20, 1.21 | 32, 41 |
| and an origin that stays responsive, faster parsing of paths, and other heads without reading the own | 111 | 0.52 | 28 |

With two sites of 12 nodes the last row has 157 µs and 0.50. The three changes of that row were not timed apart. In the profile before them, the last two had 3% each.

**The profile was flat**, with a third in the kernel: each content had a task, a sync request and a call to its own node when it was staged, another task in the commit, and an export and a delivery for each site.
Now a step of 32 uploads shares those, and 256 contents with the same source and destination share an export and a delivery.

| option | verdict |
|---|---|
| the origin exports and sends batches | Built. It keeps the window, the progress reports and the failover of single contents, which take over whatever a batch leaves out. |
| each local holder sends to the other sites | It saves a copy over the LAN, and uses every node's link. The origin would wait on a call whose progress is another node's. Not built. |
| the remote holder pulls | Two round trips, and each name crosses twice. |

**Two wrong guesses.** The bytes with 12 nodes were blamed on batches that fragment by holder, but there were no batches. And batches first *raised* the bytes.
A count of the WAN calls by kind showed 20 commits where 6 were due. The origin hashed and sorted 100,000 entries on an async thread, which was also the one that should poll the sockets. The client took the node for silent and sent the commit
to a second and a third, and each delivered every content again. Moving single steps to blocking threads would have missed the next one, so every poll of a large commit now hands its thread's other tasks away.

**A third case** appeared on a starved machine: a few uploads went to a fallback holder, which handed them off before the commit. That voided all its receipts, and 33,000 were renewed one by one, in 32 of 91 s. They are now renewed in batches.

## What stands in the way

- A third of the remaining time is the content store's insert: an index lookup at each of four layers, a read-back of the record, and the cache. The three catalog replicas have about a quarter, and the follower, which scans each of their logs for each node, a tenth.
- The wall time has serial parts. For 100,000 files in a workspace, the client spends about 5 CPU s on one thread before the first upload and after the reply, and the origin about 2.
  The records are staged before the first content is sent, and no content leaves the site before the commit.
