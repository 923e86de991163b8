# Siblings are prefetched only while programs read them

## Problem

A mount read 5,000 scattered files of a tree of 100,000 in 14 s, and Lore in 8.9. That is five of the hundred files of each directory. Each read widened its directory's window of siblings by 16 files, so the mount fetched nearly the whole tree: twenty files for each that was read.

## Options

| option | verdict |
|---|---|
| No prefetching before the second or third read of a directory | The scattered reads have five, and a scan of small directories would lose most of its gain. |
| Prefetch only after reads of adjacent files | A compiler reads most headers of a directory, in any order. |
| A credit for the whole mount | Built. Each predicted file costs 1, and its first read earns 4. Files are fetched while the credit is positive, and otherwise only marked, so a scan turns prefetching on again after about 40 reads. |

The factor is the ratio of the two costs: a read that waits, and one more file in a batch. The credit is between -64 and 1,024, so a mount wastes about a thousand files when a job turns from scanning to scattered reads.

## Figures

One reader of 2,000 of 40,000 such files, in order, on a site of 12 nodes with release builds. Cells are three alternating runs, on a machine with a load of over 100.

| ms for each file | before | after |
|---|--:|--:|
| scattered: the mount's CPU time | 4.3; 4.4; 3.4 | 1.7; 1.2; 1.0 |
| elapsed | 3.9; 4.4; 3.2 | 10.3; 4.2; 2.5 |
| a scan of 2,500 files: the mount's CPU time | 0.25; 0.21; 0.23 | 0.29; 0.23; 0.19 |
| elapsed | 0.20; 0.13; 0.17 | 0.36; 0.17; 0.14 |

The elapsed times show no gain. They are mostly waits for a core: on a quieter machine the old code took 1.2 and 1.6 ms. Lore was not run again.

## What stands in the way

A scattered file is one round trip to its owner, two requests of the kernel, and a fifth of its directory's listing. A scan beside scattered reads shares the credit with them.
