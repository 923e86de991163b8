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

One reader of 2,000 of 40,000 such files, in order, on a site of 12 nodes with release builds. Cells are four alternating runs of the two mounts on the same nodes, on a machine with a load of 130. The first runs met the nodes' work after their start.

| ms for each file | before | after |
|---|--:|--:|
| scattered: the mount's CPU time | 3.5; 3.2; 3.1; 3.7 | 1.0; 1.0; 1.1; 1.2 |
| the nodes' CPU time | 11.8; 3.0; 2.8; 3.4 | 4.5; 0.8; 0.8; 0.8 |
| elapsed | 3.4; 1.4; 1.4; 1.6 | 1.8; 1.1; 1.3; 1.5 |
| a scan of 2,500 files: elapsed | 0.10; 0.11; 0.10; 0.13 | 0.09; 0.10; 0.13; 0.14 |

**The elapsed time falls by only a tenth**, since the waste ran on other cores. In three earlier runs beside a higher load it was 3.9, 4.4 and 3.2 ms before, and 10.3, 4.2 and 2.5 after. Lore was not run again.

## What stands in the way

A scattered file is one round trip to its owner, two requests of the kernel, and a fifth of its directory's listing. A scan beside scattered reads shares the credit with them.
