# 0.4.0 beside Lore, git and Git LFS

`experiments/peers/compare_peers.py edits` and `tree`, with a release build of `2ca3f649`, Lore 0.16.2-nightly (`7f1be55`), git 2.47.3 and Git LFS 3.3.0, all with their defaults but for git's automatic collection, which was off.
Lore was built with its release profile, after two standard-library methods that Rust 1.95 lacks were replaced by equivalents, and one locked dependency was updated.

- The real-size inputs are 13 assets of the new seed 137 with three edits each; a cell is the mean of those 39. The tree has 100,000 files of 1 to 50 kB. Short commands are the medians of five.
- A save includes the push, and names its file. `status` scans. Every tool's server and clients share eight cores and tmpfs, so syncs to disk are free. Git and Git LFS use a `file://` remote. Each workspace has its own caches.
- deltastore runs nine nodes with three sites. Its disk space is a third of all nodes' directories, so it includes indexes, spare copies and parity. The encodings alone take 524 kB for an edit, and 976 MB for the tree.
- Every clone, sync, switch and read of a mount matched by hash.

## An overloaded machine

In series the run would take about 47 minutes, so four groups of eight cores ran at once. deltastore and Lore alternated in one group for each workload, with Git LFS in that of the edits. Git, and Git LFS on the tree, had the other two groups.
**The machine was meant to be idle, and was not**: builds, a fault test and other scripts kept its load average near 150 during the first round, near 100 during the second, and at 25 to 50 during the third. One build had a higher priority. Cells are the rounds in order; a missing one had not finished.

| | deltastore | Lore | git | Git LFS |
|---|--:|--:|--:|--:|
| real-size files: first save, s | 5.3; 4.8; 2.4 | 5.6; 2.7; 1.9 | 330; 340; 320 | 9.7; 9.8; 3.5 |
| clone, s | 1.2; 1.5; 0.39 | 4.4; 2.3; 1.2 | 260; 250; 270 | 6.2; 4.5; 2.4 |
| save of an edit, ms | 460; 890; 140 | 770; 580; 370 | 5,600; 5,500; 5,400 | 1,300; 850; 650 |
| its sync, ms | 290; 470; 96 | 570; 440; 340 | 4,500; 4,400; 4,600 | 1,500; 990; 740 |
| its growth of a site's disk, kB | 1,600; 1,600; 1,600 | 7,900; 7,900; 7,900 | 26,000; 26,000; 26,000 | 37,000; 37,000; 37,000 |
| 100,000 files: first save, s | 70; 44; 32 | 16; 14; 7.8 | 250; 170; 110 | 190; 89 |
| a site's disk, MB | 2,500; 2,000; 2,500 | 1,200; 1,200; 1,200 | 980; 980; 980 | 1,500; 1,500 |
| clone, s | 15; 52; 5.1 | 7.8; 10; 4.4 | 44; 31; 28 | 340; 210 |
| status, ms | 360; 190; 86 | 370; 360; 210 | 490; 240; 290 | 400; 440 |
| save of one file, ms | 86; 39; 24 | 380; 310; 250 | 830; 350; 420 | 1,100; 1,200 |
| its sync, ms | 53; 35; 16 | 120; 120; 97 | 530; 320; 430 | 980; 1,100 |
| sync of nothing, ms | 29; 20; 12 | 74; 55; 37 | 210; 93; 120 | 120; 130 |
| branch, ms | 75; 54; 30 | 220; 110; 80 | 54; 25; 41 | 110; 250 |
| switch, 100 files differ, ms | 920; 560; 470 | 410; 390; 350 | 2,200; 440; 450 | 1,000; 1,400 |
| mount, ms | 72; 24; 15 | 220; 170; 300 |  |  |
| 5,000 scattered files in it, cold, s | 34; 16; 9.8 | 12; 11; 9.2 |  |  |
| again, s | 0.67; 0.99; 0.77 | 0.76; 0.62; 1.3 |  |  |

## deltastore and Lore again

Those two were repeated at once, alternately on the same cores and inputs. The load average was about 180, but the runs agree far better; the performance page uses them, beside the git columns above.
The three runs of git on the edits had run at the same time on one group of cores. The third of Git LFS on the tree was stopped.

| | deltastore | Lore |
|---|--:|--:|
| real-size files: first save, s | 2.1; 2.3; 2.3 | 2.1; 1.9; 2.1 |
| clone, s | 0.63; 0.52; 0.57 | 1.6; 2.3; 1.6 |
| save of an edit, ms | 210; 170; 180 | 340; 460; 460 |
| its sync, ms | 140; 110; 110 | 290; 370; 370 |
| its growth of a site's disk, kB | 1,600; 1,600; 1,600 | 7,900; 7,900; 7,900 |
| 100,000 files: first save, s | 27; 28; 38 | 8.5; 10; 7.6 |
| a site's disk, MB | 2,700; 2,600; 2,700 | 1,200; 1,200; 1,200 |
| clone, s | 5.1; 6.1; 4.9 | 6.3; 6.8; 7.2 |
| status, ms | 110; 120; 110 | 260; 250; 300 |
| save of one file, ms | 28; 31; 39 | 250; 250; 240 |
| its sync, ms | 18; 21; 22 | 70; 85; 92 |
| sync of nothing, ms | 15; 16; 12 | 38; 41; 41 |
| branch, ms | 27; 32; 33 | 89; 120; 100 |
| switch, 100 files differ, ms | 450; 440; 400 | 240; 270; 300 |
| mount, ms | 20; 29; 19 | 170; 160; 180 |
| 5,000 scattered files in it, cold, s | 13; 14; 15 | 8.9; 15; 8.8 |
| again, s | 0.30; 0.34; 0.54 | 0.67; 0.79; 0.70 |

**What stands in the way.** Lore is faster at the first save of many small files, where it writes one copy and deltastore three with spares and parity, and at a switch.
A mount fetches scattered small files at 2 ms or more each, although it reads a directory in turn at 0.3 ms a file. None of these was profiled here.
