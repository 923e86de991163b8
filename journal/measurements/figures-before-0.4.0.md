# Figures of the performance page before 0.4.0

These sections of commit 906e3bd2 were replaced, or not measured again. Commands are arguments of `deltastore-bench`, and all machines were virtual, on AMD EPYC hosts with other tenants.
The real-size files are 13 procedural assets of 11 to 105 MB.

## One command at a time

`assets DIR --versions 4` at `f75ac0b`. Nine nodes and a client have separate machines of eight cores, with HTTPS, and 80 ms and 200 Mbit/s between sites.
The runs of 0.2.0 and 0.3.0 alternate. The bases are cached.

| mean for an edit of one real-size file | baseline `f561093` | 0.2.0 | 0.3.0 | goal |
|---|---|---|---|---|
| `save`, ms | 551 | 344, 312, 329 | 218, 193, 224 **miss** | 200 |
| `sync`, ms | 160 | 140, 140, 140 | 94, 70, 91 **miss** | 85 |
| kB stored; about the same is sent to each site | 3,993 | 533 | 475 | 5% more at most |
| `save` of all 13 first versions, s | 29.5 | 18.9, 17.7, 17.3 | 17.7, 17.0, 18.0 | |
| `clone` of them, s | 3.3 | 2.0, 2.0, 1.8 | 1.6, 1.2, 1.5 | |

The peers ran once, on one machine without a WAN, each beside deltastore at `3279bc3`, so its figures differ from those above. None writes to a second site.

| for an edit | kB | save ms | sync ms |
|---|--:|--:|--:|
| deltastore | 520 to 525 | 107 to 111 | 53 |
| Git LFS | 36,334 | 668 | 639 |
| xdelta3 | 3,333 | 1,389 | |
| rsync | 5,709 | 196 | |

## Mounts

`deltastore-bench mount --sites 2 --large-mib 512`, with five million files. A development build ran on 32 cores that other work overloaded; the cells are the ranges of nine and three runs.

| measure | default | `--passthrough` | goal |
|---|---|---|---|
| mount, and read a file six directories deep, s | 0.05 to 0.10 | 0.08 to 0.10 | 0.12 |
| 5,000 small files in turn, cold, s | 0.5 to 1.2; once 2.0, a **miss** | 0.7 to 1.0 | 1.4 |
| the same again / ext4 | 1.24 to 1.38; five runs **miss** | 3.1 to 3.2 | 1.3 by default |
| a large file again / ext4 | 1.9 to 5.7 | 0.95 to 1.03 | 1.1 with passthrough |

## Large trees

`deltastore-bench large-tree --files 5000000 --wan-rtt-ms 80 --sites 2 --nodes-per-site 1`, with 50 branches. It is [one run](five-million-files.md), without spare copies and parity, on 32 cores that other work overloaded.

| | result | goal |
|---|---|---|
| first save: nodes' CPU for a file at each site | 137 µs **miss** | 60 µs |
| listing: first; after more saves | 51 s; 3.5 s, at 65 bytes a file | 80 bytes |
| six directories, cold | 37 ms | 120 ms |
| slowest `tag create --change`; `branch create` | 0.36 s; 0.37 s | 0.4 s |
| slowest lock and release beside a rename of 100,000 files | 1.26 s **miss** | 1 s |

## Other measurements

Those marked * ran on one machine, which other work shared.

| measure | 0.2.0 | 0.3.0 | goal | method |
|---|---|---|---|---|
| 3 × 100 nodes on 36 machines, 500 saves/s and 25,000 reads/s of small files: p99, ms | | 117; 14. Saves above 100 KB take 1.07 times their limit: **miss** | 130; 50 | [A studio's day](studio-day.md) |
| CPU ms for a save: three nodes; the client * | 1,357 with background work; 486 | 225; 206 | 250; half | [One stream](../decisions/one-stream.md) |
| background CPU s that a save causes * | 5.6 | 0.48 | 0.75 | |
| `save` after all nodes have restarted / before * | | 1.1 | 1.5 | |
| a change of 78 real-size files: s; nodes' CPU s * | | 3.9 to 4.7; 46 to 60 **miss** | 3.5; 25 | |
| nodes' CPU s to save one entry of a 2 GB zip * | 88 | 6.3 to 8.5 **miss** | 6 | |
| CPU s for a clone of 78 real-size and 20,000 small files: nodes; client * | 22.6; 9 | 3; 19 | 8 for the nodes | [Downloads](../decisions/stored-downloads.md) |
| a sync of them three changes back: s; nodes' CPU s * | | 1.6; 10.7 **miss** | 3; 10 | |
| uncached read of a compressed file at depth 14 / limit * | | 0.65 to 1.47; five of six **miss** | 1 | |
| clone with a dead node / healthy: first; later | | 1.5 to 2.6 **miss**; 1.0 | 2; 1.1 | [Dead node](dead-node.md) |
| time / that of a disk of 150 IOPS: cold read; cold save | | 0.7 to 2.2; 2.1 **miss** | 1.3; 1.5 | [Cold disks](cold-disks.md) |
| stored bytes of Save As / those of the edit | 46 | 1.0 | 1.15 | [Save As](../decisions/save-as.md) |
| its median time / that of the edit * | | 1.0 to 1.4 | 1.5 | |
| `cp -r` of 5,000 files: MB stored | 246 | 0 | 0 | |
| `save` of 20,000 unrelated files among 300,000 | | 1.6% slower, with 5% of noise | 5% | |
| full copies / stored bytes of the edits in real artists' commits | 4.81 | 4.85 | | |
| four real repositories: bytes stored | | 2 to 8% fewer | | |

The nodes' 3 CPU-seconds for a clone depend on how the files are stored. A clone of first versions took 1.3, but one right after three changes of every file took 30, including any background work, which **misses** the goal.

## The cost of the checks in 0.3.1

Nine nodes on one machine with 32 AMD EPYC cores, and 80 ms between sites. Each cell is the median and the range of three alternating runs. The stored bytes are equal. A real-size save takes about 3% more time and 12% more of the nodes' CPU. The clone's time and CPU are higher in every run of 0.3.1, probably because a node's first scrub, 10 s after its start, coincides with it. The other ranges overlap.

| measure | 0.3.0 | 0.3.1 |
|---|---|---|
| real-size edit: `save`, ms | 150 (149 to 151) | 155 (153 to 160) |
| its nodes' CPU, ms | 212 (207 to 216) | 237 (235 to 238) |
| its `sync`, ms | 40 (39 to 41) | 42 (41 to 42) |
| `clone` of those files, s | 0.09 (0.08 to 0.11) | 0.15 (0.13 to 0.16) |
| its nodes' CPU, s | 0.14 (0.07 to 0.18) | 2.4 (0.57 to 2.7) |
| small files: p99 of a save, ms | 93 (92 to 93) | 93 (92 to 93) |
| p99 of a read, ms | 2.8 (2.6 to 2.8) | 2.8 (2.7 to 2.8) |
| nodes' CPU for a save, ms | 7.5 (7.4 to 7.6) | 7.5 (7.2 to 8.0) |
| nodes' CPU for a read, ms | 0.34 (0.34 to 0.36) | 0.35 (0.34 to 0.37) |

```sh
deltastore-bench generate-assets assets --seed 2 --versions 5
deltastore-bench assets assets --no-peers --phases singly --wan-rtt-ms 80 --wan-mbit-s 200
deltastore-bench run studio --versions 10000 --rates 300:3000 --duration-s 8 --cpu-duration-s 3 --wan-rtt-ms 80
```

## The workload `studio`

`studio` is a studio scaled down 1,000 times. These parameters are fixed, so that figures stay comparable:

| parameter | value |
|---|---|
| history | 292,000 versions of 20,000 files |
| popularity, also in `studio-day` | Zipf with exponent 0.8 |
| file size | 1 B to 2 MB, mean 31 KB; quantiles 2%: 100 B, 10%: 1 KB, 50%: 6 KB, 90%: 48 KB, 99%: 320 KB |
| content, a third each | textures (`zstd -3` ratio 1.4), binary levels (2.8), text scenes (7.1) |
| size of an edit | log-uniform from 0.1% to 5% of the file; one in 20 up to 25% |
| shape of an edit | 1 to 32 spans: 50% overwrites, 40% inserts or deletes, 10% moves |
| other saves | 1% rewrites, 2% reverts, 1% concurrent at a second site |
| reads, at any site | 30% the newest version, 70% uniform over the history |
