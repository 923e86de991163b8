# A dead node, with real-size files

**Problem.** A site holds each content once. In 748b64b every read of a dead node's share crossed the WAN again: three
clones of 13 real-size files took 13.6, 10.1 and 7.6 s against 4.8 s, with 162, 199 and 124 MB.

**Decision.** The fallback holder keeps what it fetches, and saves fetch no base. `docs/contributor/protocol.md` has the rules.
The second copy stays off, and parity is not built.

## Measured

At "Exchange signatures of token forms between nodes", on separate machines of 8 cores: three sites of three nodes,
80 ms and 200 Mbit/s between sites, the 13 files of seed 2 (490 MB; 302 MB stored). The times are of whole commands,
in one run. The killed node owned 133 MB of them, the most. A *cold* change is of another copy of the files,
of which it owned 173 MB, and which nobody had read since the kill.

| s; MB over the WAN | healthy | dead: default | dead: second copy |
|---|---|---|---|
| first clone | 3.5; 0.1 | 10.1; 134.4 | 2.9; 0.1 |
| second clone | 2.5; 0.1 | 4.3; 0.1 | 3.0; 0.1 |
| third clone | 2.9; 0.1 | 3.6; 0.1 | 2.8; 0.1 |
| then a change of all 13 | 2.9; 12.3 | 2.7; 12.3 | 2.7; 12.3 |
| its sync at that site | 2.1; 0.1 | 1.2; 0.0 | 0.9; 0.0 |
| a cold change | | 7.7; 47.8 | 3.0; 12.3 |
| its sync at that site | | 3.0; 0.1 | 1.9; 0.1 |
| the node's return, MB | | 6.5 | 6.6 |
| stored at the site afterward, MB | | 945 | 1,649 |

Goals that the default misses:

- The first clone takes 3.4 times the healthy median; the goal is 2. Its bytes cross once, and need 5.3 s on this
  link, which is 1.8 times. The other 4.8 s were not profiled. A holder serves no part before it has fetched and
  verified the whole content, so the fetch and the clone do not overlap. That is the next thing to try.
- Later clones take 1.5 and 1.2 times; the goal is 1.1. The healthy runs differ by 1.4 times themselves.
- A cold change sends 3.9 times the bytes; see below.

**Under load.** Three sites of four nodes, each site with `asset-load --files 13 --saves-per-s 1.67 --duration-s 25 --farm 2`
on those files. One node is killed after 5 s, and no command fails. Its site has 38 saves and 76 syncs, so the p99 is the maximum.

| p99 at that site, ms | healthy | one of 12 killed |
|---|---|---|
| default: save / sync | 1,012 / 1,114 | 1,253 / 930 |
| second copy: save / sync | 897 / 905 | 1,032 / 926 |

## The options

- **A cache at the fallback holder** costs nothing while all nodes are up, and covers files of any age.
- **A second copy** wins or ties every row, but all of these files were minutes old. It covers only files saved within its
  retention, and stores those twice. A real clone has mostly older files, and covering them would double a site's disks.
  Turn it on where the WAN is slow and the edited files are few.
- **Parity across a site's nodes**, on paper. 10 + 2 costs 20%, as RAID 6 on 12 disks does, and also survives a dead node.
  But a degraded read takes ten reads on ten nodes, and a stripe spans the logs of nodes that append, compact and
  hand off independently, so each of those would rewrite parity over the LAN. The newest bytes, which are read most, have
  no full stripe yet. A site of three nodes pays 50%. The other sites already give durability. It does not beat RAID
  in space, and loses in I/O and in code.

## A save without its base

The holder has the new content and the other sites have the base. Fetching the base costs the whole stored form.
So the holder refuses the client's delta, gets the whole content over the LAN, and forwards that delta, which
the other sites verify. If it is a token delta, the WAN carries what it does for a healthy site.

A client without a copy of the base has no token delta. The sites then exchange a signature. MB to two sites, seed 1:

| file | healthy | signature of the bytes | signature of the tokens |
|---|---|---|---|
| PNG | 0.9 | 44.3 | 18.5 |
| FBX | 1.5 | 25.0 | 12.5 |
| compressed Blender file | 0.4 | 4.7 | 1.6 |
| EXR | 2.1 | 22.6 | 25.7 |
| TIFF | 1.8 | 10.4 | 12.9 |
| sum | 6.7 | 107.0 | 71.2 |

I expected token signatures to come near the healthy figures. They save a third, and lose on two files: around an edit,
tokens match only in pieces that are shorter than a block. Blocks of a quarter to a half of the length would save another 15%, and were not adopted.

The simulated network used to report 0 WAN bytes, so assertions on them could not fail. It now counts them.

## With stored downloads

Three changes: a client asks for the first chunks of 16 files at once, not for two files, so the fetches fill the link; a holder fetches each content from the site with
the least in transit; and a fetched content is sent to clients as it is stored. They were measured only together.

Separate eight-core machines, three nodes at the client's site and one at each of two others, 80 ms, 200 Mbit/s for each pair of sites, a fresh seed, one run.
The killed node held 129 of 298 MB.

| s; MB over the WAN | healthy | dead | goal |
|---|---|---|---|
| first clone | 2.4, 2.5, 2.0; 0 | 5.5; 127 | 2x; **missed, 2.3x** |
| later clones | | 1.5, 1.8, 2.1; 0 | 1.1x |
| then a change of all 13 | 1.2; 13.3 | 0.9; 14.7 | 2x and 1.2x |

The two changes are different edits. Two links need 2.5 s for those bytes, and the holder still serves nothing of a content before it has fetched and verified all of it, so
the 2 s of the clone itself mostly follow. Serving the remote site's chunks while they are stored would remove that; it was not built. A cold change was not measured again.

**With two sites, the first save of a file whose remote owner is dead still sends a snapshot, and must.** The fallback holder may acknowledge only what it can rebuild,
and the base is on the dead node. Later saves of that file are deltas; a test covers both.

**Several connections between sites.** One connection carried 215 Mbit/s of 1 Gbit/s, its send buffer for each round trip. A transfer with more than six calls in flight now opens up to four.
First versions of the 13 files took 3.6 s against 4.7 s in 49ab8a7, with the day's other changes, in one run each. The effect on small saves beside them was not measured.

**The second copy is removed.** It wins only for files saved within its retention, and doubles their inserts and their bytes. Commit 49ab8a7 has it.

## Serving chunks as they arrive

Since 0f52742 the fallback holder copies a chain by chunks, from all other sites at once, and serves each chunk when it arrives. The two were not measured apart.

At 0a756f3, with the machines of the last section, a fresh seed and `experiments/downloads/measure.py`. The 13 first versions were saved in three depots, and
the node with most of the first was killed. Each column is one depot.

| s; MB over the WAN | first depot | second | third | goal |
|---|---|---|---|---|
| healthy clones | 2.25, 2.10, 1.91 | 1.66, 1.48, 1.38 | 1.42, 1.37, 1.20 | |
| first clone | 5.25; 191 | 2.17; 74 | 3.54; 144 | |
| that / the healthy median | **2.5** | 1.5 | **2.6** | 2 |
| roofline: those bytes on two links | 3.83 | 1.47 | 2.87 | |
| later clones | 1.50, 1.39; 0.02 | 1.16, 1.05; 0.02 | 1.37, 0.97; 0.03 | 1.1x |
| then a change of all 13 | 1.13; 14.0 | 0.95; 14.0 | 1.03; 14.0 | 2x; 1.2x |

The same change in a fourth depot took 0.84 s and 14.0 MB after the node's return.

**The first clone still misses its goal.** It now takes 0.7 to 1.4 s more than the links need, where it took 3.0 s more. But the healthy clone got faster, and this dead
node held more: for the third depot the links alone need 2.1 times the healthy time. The node had stored 174 MB of the first depot, so a tenth too much crossed
the WAN; the cause was not found. A cold change, the node's return and the run under load were not measured again.
