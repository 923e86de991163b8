# Trees as cached pages

**Problem.** A listing cost 560 bytes and 8 µs a file, all on the three replicas of its depot. While 50 agents listed a million files, the artists' p99 of a save rose from 90 to 1,511 ms.
A mount needs one directory at a time, and a workspace the difference between any two trees. The rules as built are in [trees.md](../../docs/contributor/trees.md).

## Pages or learners

A learner is a replica without a vote that follows the log and waits for a quorum's position. It was compared on paper, with the measured costs of a replica.

| | learners | cached pages |
|---|---|---|
| space on each added node | the whole catalog: 220 bytes a version, 65 GB for a studio | a share of the trees in use: about 70 bytes a file, in memory |
| work for each save | one more apply and sync on every learner | none |
| work for each listing | the same reads of the catalog again | a copy of cached bytes |
| after a restart or a new node | a catch-up before the first answer | a miss |
| heads | a quorum's position, mapped to its own log | a number and the feed of one replica |
| a proxy outside the cluster | needs the records, so the cluster's secret | caches the same pages |
| first listing of a tree | spread over all nodes | one replica reads it once, page by page |

Pages win on all but the last row.

## What a page is keyed by

| option | verdict |
|---|---|
| The number and its digest alone | Agents that list the heads of a busy depot all get different numbers, so nothing hits. |
| Merkle pages that a change rewrites | Every save would pay for them. With hashed file names, 1,000 changed files touch more than half of the 1,200 pages of five million. |
| A page of an earlier number, patched by the node | Each node of the site would fetch the same difference, and decode and encode each page again. |
| A *shared number* and a difference, merged by the client | Built. The same merge turns a number into the heads or a tag, so the node has one kind of page. |

A shared number is a change whose digest, modulo 8,192, is below its count of versions. So large changes always are, no counter is stored, and all replicas agree.

The cache holds replies, not raw pages. Filtering a raw page would need a decode and an encode for each request, and would show a token how many files are hidden from it.
The price is one copy for each distinct set of rights, and an empty cache after a purge.

**A wrong first version** sent the files of the first page together with the shared number, and the client discarded them: 124 bytes a file for a tree of 5,000.

## The heads

The design had the replica return the complete heads of every path outside changes 1 to N. The feed already does that, if its cursor starts at the replica's first record outside those changes.
So the only new request finds that address. The simulation lists half of its new workspaces this way, under the checker of heads.

## The format

A version's id is a hash of its change and index, and so could be 2 bytes in place of 16. The catalog's readers do not return the index, so it is sent. From the format, a file with a random name of 22 characters
takes about 66 bytes, 82 after one edit, and 98 after more, since its parent and file id are then distinct. **A tree in which most files were edited twice misses the goal of 80.**

## Directories

A directory's listing seeks past each subdirectory once it has found a file with content there. A deleted subdirectory has none, so all its files are passed. Those of a large deletion are
recognized from the index alone, but not in a branch. A count of live files for each directory would remove that cost, and add a write for each level to every save.

## Tags

`tag create --change` read every file for three things: conflicts, a count, and a hash of the entries. The catalog's index of suspects now gives the conflicts. The count and the hash could follow from the previous tag
of the prefix, but the first tag of each branch would still read everything. So a large tag has no count, and hashes the log's digest. Small tags keep both, and with them every answer of 0.3.1.
The digest also replaces the second reading with which each node verified a tag.

## Figures

`deltastore-bench large-tree`, release builds, 80 ms between sites. Each is one run on a machine with a load average of 100 to 220, and the agents ran at the lowest priority.
The figures of 0.3.1 are from another day, with three sites of three nodes.

| a million files, two sites of one node | 0.3.1 | now |
|---|--:|--:|
| bytes a file, with 5% edited | 560 | 65 |
| nodes' CPU time a file: first listing; at a later number | 8 µs | 5.5 µs; 0.12 µs |
| a listing at a later number | | 0.52 s |
| six directories, cold; beside 100,000 deleted files | | 13 ms; 72 ms |
| difference of 1 file; of 50,000 | | 1.2 ms; 1.0 s |
| `tag create --change` | 4.2 s | 0.30 s |
| p99 of a save, idle; while 50 agents list | 90; 1,511 ms | 93; 103 ms |

With 100,000 files and three sites of three nodes, two tags took 0.56 and 0.32 s, against 1.06 and 1.21 s for the earlier code in a concurrent run.

**More nodes help less than planned.** With 200,000 files, the agents got 10.4 million files for each CPU second of the busiest node with 3 nodes a site, and 17.2 million with 12: 1.7 times, not 3.
That CPU time includes the artists' saves. And for each new number a replica still reads one page, only to learn that the tree is large, and then the difference. That page is 2% of such a tree, at 45 times the cost of a cached one.

## Levels of shared numbers

One interval of 8,192 versions was wrong at both ends, by calculation. At 500 saves a second it passes in 16 s, less than the 27 s in which a tree of five million files is built, so no listing would find it cached. And each listing's own difference
averaged 8,192 files. Now a tree of over 4,096, 32,768 or a million files has shared numbers 256, 4,096 and 65,536 versions apart, each of which names the next. Only the last 256 versions are a listing's own. The gain at that rate of saves is not measured.

Three costs that fell on the same nodes for every listing are gone too: the size of a tree comes from the index's keys, not from a page that is discarded; the number is part of the choice of the node; and a later page asks no replica,
if its node has done so within a second.

Ten agents that do not decode, 200,000 files, 20 saves a second, release builds, one run each at a load average of 70 to 110, before the last of those three changes:

| million files for each CPU second | 3 nodes | 12 nodes |
|---|--:|--:|
| of the busiest node: before | 11.5 | 7.0 |
| after | 13.1 | 15.6 |
| of a node that is no replica: after | | 68 |

**The goal of 3 times is still missed.** With 12 nodes the busiest is the log's leader, which used 5.4 CPU s in as long a period without agents, and 5.6 with them. So this benchmark mostly measures the saves.
The nodes that only serve pages do 5 times the rate of three nodes. A run after the last change, in a debug build at a load average of 150, was too noisy to use.

**Not measured:** three sites with a million, agents that use `/v1/list`, and the gain of the queue for later pages by itself.
