# Workspace speed

Goals, for the whole CLI process on 3 sites of 3 nodes: save an edit of each of 2,000 files of 30 KB near 0.4 s, and
clone an old tag of them near 0.25 s; on 200,000 files, `status` and a 10-file `sync` within 0.2 s of `git status`.
`deltastore-bench tree` and `deltastore-bench status` measure them.

Two runs of `deltastore-bench tree` on a busy 32-core machine, median (worst) of 5, in seconds. The ratios to svn meet
the goal of 3; the absolute goals were not shown, and need a quiet machine.

| load average | save | `svn commit` | ratio | clone | `svn checkout` | ratio |
|---|---|---|---|---|---|---|
| about 60 | 0.48 (0.65) | 4.4 (11.9) | 9.3 | 0.36 (0.43) | 1.8 (3.2) | 4.9 |
| 50 to 105 | 0.98 (1.15) | 11.4 (14.9) | 11.7 | 0.38 (0.81) | 3.1 (4.7) | 8.2 |

## Creating files

A clone of 2,000 files is mostly kernel time: 0.08 s in user space and 0.4 to 0.5 s in the kernel, summed over
threads. So the way in which files are created matters more than anything in the client. 2,000 files of 30 KB into 20
directories on ext4, median of 5, in ms, at a load average of 18 on 32 cores:

| method | 1 thread | 4 | 8 |
|---|---|---|---|
| write in place (a kill leaves a partial file) | 113 | 104 | 74 |
| one temporary directory, rename | 159 | 147 | 124 |
| **16 temporary directories, rename** | 163 | 118 | 81 |
| temporary name beside the file, rename (a kill leaves litter in the tree) | 367 | 132 | 90 |
| `O_TMPFILE` and `linkat` (Linux only, cannot replace) | 368 | 125 | 73 |

I had expected the file system's global lock for renames across directories to be the limit. It is the lock of the one
temporary directory: several of them come within 10% of writing in place, and keep the atomic rename.

With the whole command, alternately, at a load average of 160: 0.32, 0.44 and 0.34 s with one directory; 0.28, 0.31 and
0.23 s with up to 32.

## Large workspaces

`sync` reads the change feed and inspects only the files in it. `status` walks directories on all cores, and matches
the ignore rules only against directories and untracked files. On 200,000 files of 200 bytes, at a load average near 100:

| | s |
|---|---|
| `status`, 5 runs | 0.29 to 0.47 |
| `git status`, 5 runs | 0.69 to 1.48 |
| `sync` of 10 files, 3 runs | 0.17 to 0.22 |
| first `save`, 2 changes (502 MB peak) | 83 |
| `clone` (696 MB peak) | 27 |

Memory in `clone` and in a first `save` grows with the number of files, because the whole listing and plan are held at
once. It does not grow with their size: for a 2 GiB file, `save`, `clone`, a delta `save` and a delta `sync` peaked at
55, 47, 86 and 78 MB.

## Saving

A save of 2,000 edits uses about 0.15 s of user time and 0.3 s of kernel time in the client, spread over threads. It
took 0.88 to 0.96 s at a load average of 160. The nine nodes then used 2 s of CPU, with no function above 5% outside
the scheduler. Each file is read twice, to hash it and to send it: the first read lets the entries be durable before
anything is sent, and the second must give the same hash.

## Import

A repository of 481 commits made from the corpus (1,488 versions, 379 MB) took 23 s at a load average of 70, one commit
after another, because a child needs its parents' ids. A second run, which finds everything imported, took 0.08 s. At
another site, 20 old commits were reproduced exactly by `sync --tag` and by `sync --at`.

## After syncing each file by itself

`deltastore-bench tree` and `status --files 50000` on a quiet 32-core machine, alternately. The three medians of each commit, in seconds;
the later commit is "Do not list the locks that were just granted", so the difference includes every change between them.

| | 748b64b | later |
|---|---|---|
| save 2,000 edits | 0.415, 0.433, 0.431 | 0.483, 0.470, 0.461 |
| clone 2,000 files | 0.214, 0.235, 0.232 | 0.308, 0.293, 0.290 |
| clone 50,000 files | 4.19, 4.47, 4.21 | 4.40, 4.50, 4.59 |
| `status` | 0.042, 0.045, 0.047 | 0.043, 0.045, 0.041 |
| `sync` of 10 files | 0.055, 0.054, 0.054 | 0.054, 0.056, 0.058 |

## `sync --change` of 200,000 files

It took 0.15 to 0.24 s. Two thirds of its CPU time are in the kernel, for one `statx` of each file, but that runs on all cores. The main
thread spent its time on page faults while it read the state, on copying the index at each commit, and on decoding every record twice.
The state is now read in parallel, few updates are merged in place, one pass is gone and the other decodes two bytes. The changes were not
timed one by one. One run of `deltastore-bench numbers --changes 1000` then gave medians of 0.134 to 0.141 s, and 0.178 s at worst.

## Against 49ab8a7, and the overhead of a small command

Alternately, on three one-node sites with 80 ms between them, over HTTP and on ext4. The machine was busy, at a load average of 25 to 37 on 32 cores, so only large differences count.
Wall times in ms of three runs; for one file, each is a median of 12.

| | 49ab8a7 | 8122755 | with one commit less |
|---|---|---|---|
| `sync` of one file | 30.9, 27.1, 26.8 | 22.4, 18.3, 18.8 | 20.3, 18.1, 16.9 |
| `save` of one file | 118, 115, 114 | 116, 112, 113 | 115, 111, 112 |
| `status --remote` | 18.4, 17.3, 16.8 | 17.0, 16.9, 16.9 | 16.0, 17.2, 16.7 |
| `save` of 2,000 edits | 593, 696, 630 | 673, 627, 633 | 615, 670, 656 |
| `sync` of them | 486, 466, 643 | 539, 474, 461 | 546, 410, 424 |
| `clone` of them | 342, 395, 497 | 349, 358, 316 | 450, 343, 326 |

`deltastore-bench status --files 50000` on tmpfs, at a load average of 15 to 36, in seconds:

| | 49ab8a7 | 4d49220 |
|---|---|---|
| first saves | 7.46, 6.52, 8.47 | 7.11, 7.84, 8.33 |
| `clone` | 1.91, 2.14, 2.67 | 2.15, 2.25, 2.48 |
| `status` | 0.056, 0.049, 0.058 | 0.039, 0.071, 0.052 |
| `sync` of 10 files | 0.060, 0.057, 0.060 | 0.052, 0.064, 0.058 |

A trace of a one-file `sync` over HTTPS shows one handshake, two requests and 7 serial syncs: the intention, the content, two directories, the result, the end of the pending writes and the number.
The last two are now one commit. A sync took 0.3 ms on this disk, so the gain is within the noise here; separate machines were not measured.
A one-file `save` has two syncs, before and after its request. `status --remote` sends its two requests at once. Both start a thread for each core to scan 20 files; a serial scan of small workspaces was not tried.
