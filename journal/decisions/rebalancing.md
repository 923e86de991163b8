# Rebalancing: measured overrides on top of hashing

## Problem

Over 32 equal nodes, the fullest held 1.82 times the mean, against a goal of 1.15. The guess was that the benchmark was
too small, and that the ratio would vanish at the studio's size.

## Whose imbalance it is

The placement's own share is small. A node gets 65,536 / 32 = 2,048 slots with a standard deviation of 2.2%, so the
expected maximum is about 1.05. More slots, or an exactly even table, could gain no more than that.

The rest is the size of lineages, each of which is on one node. A model took `studio`'s sizes and Zipf popularity, with an
edit costing 5.5% of a compressed snapshot, and placed the lineages at random 400 times.

| versions | fullest / mean in the model: median (5% to 95%) | largest lineage / mean node, model | measured, two sites |
|---|---|---|---|
| 292,000 | 2.30 (2.07 to 2.63) | 1.37 | 2.26, 2.01 |
| 1 M | 1.98 (1.82 to 2.22) | 1.03 | 1.89, 1.75 |
| 10 M | 1.59 (1.53 to 1.70) | 0.62 | |
| 292 M, of 20 M files | 1.29 (1.26 to 1.34) | 0.30 | |

So the guess was wrong. With an exponent of 0.8, the busiest file's share falls only with the fifth root of the file count,
and no hash reaches 1.15 even at 20 M files. The model overstates the largest lineage: the measured result below needs it
to be under 1.06.

## Options

- **Split a long lineage over nodes.** It gives up a chain on one node, and copies that store nothing. Not built.
- **Adjust the nodes' weights by feedback.** A lower weight sheds slots at random, so the heavy slot moves on to overfill
  another node. Not built.
- **Overrides for single slots, from measured sizes.** Chosen. A node keeps its heavy slot and gives up others, the largest
  first. Handoff and the follower already handle any change of owners.

The same command spreads the catalog replicas of busy partitions, which the existing stepwise moves carry out. It is an
operator's command, not a loop: it moves terabytes at the studio's size, and a moved replica leaves its records behind.

## Results

`balance --sites 2 --nodes-per-site 32`, commit `e112bd0`, on tmpfs:

| versions | by hashing | rebalanced | content moved |
|---|---|---|---|
| 292,000 | 2.26, 2.01 | 1.063, 1.055 | 8.2%, 6.7% |
| 1 M | 1.89, 1.75 | 1.059, 1.056 | 4.4%, 3.7% |

The smaller run read every version back. In the larger one, the read-back stopped at a 503 `overloaded`, on a machine with
a load average of 300. The effect on catalog load is in `../measurements/large-sites.md`.

The first version summed each slot's bytes with a paged scan of the index. The per-slot rows of `../measurements/many-files.md` replaced it.
