# Rights as a graph of paths

**Problem.** 10,000 denials in 3,500 branches are 35 million ranges, and 6,000 users may each have others.

| option | why not |
|---|---|
| expand to a fixed point, shared by equal users | still the product, and endless for a branch inside its source |
| sort the mappings by their dependencies | a directory that is branched back into its source makes a cycle, in which no order is right |
| one deterministic automaton for each user | exponential at worst, and at least 70 KB for each user after each new branch |
| rewrite each path backward, with a budget | says nothing about subtrees, which listings need |
| refuse cyclic mappings | `branch create game game/release` is one, and acyclic mappings can double the paths too |
| **one nondeterministic automaton for all users** | chosen |

The rules' paths and the destinations form a trie. A destination links to every node that its source reaches, also through other links, which is a least fixed point and so has no order.
A check walks the trie with the set of nodes of the path and of its sources. A set of matching rules adds two bits to each node: its value, and whether anything below differs. The second answers "all of this source" in one walk.

A replica gets the nodes with exclusions under the listed directory, and their hash names the rights there. Scans follow the files, and ask the filter where a run of equal paths ends.

The fixed point also denies paths that no branch has filled, such as `main/old/old/secret` after a branch of `main` into `main/old`. Such a file would be a copy after one more merge, so that is the safe side.
The same holds for a branch that is made into `main` after `main` was branched: the order of the mappings cannot exclude it, because imports and concurrent branches break that order. [Recording it](later-branches.md) leaked.

## Keys for workspaces

A workspace needs the keys themselves, and a cycle makes them endless. To stop where the set of nodes repeats was wrong: N branches inside their source gave N! directories. To ask the depot for its directories would make each poll scan it, at every number.
So the expansion enters a destination that leads to a cycle only if its mapping is older than those already followed, which gives the directories that the branches inherited. It reports the rest as permitted, and the nodes still check each path there.

## Bounds

Each bound denies, except the last.

- Resolving one source takes at most 100,000 steps. Otherwise its destination is denied to every user with a denial.
- A directory has at most 16,384 sources with exclusions, and those above one path have 16 times that together.
- The expansion of a workspace's keys has a budget; past it a poll fails and names the remedy. Reporting the rest as permitted would make a workspace take denied files for deleted ones, so only a client that evaluates the graph itself could do without the keys.

## Cost

`experiments/access-limits` has 10,000 denials, 3,500 branches and 6,000 users, no two with equal rules. These are microseconds of the nodes' CPU, the medians of nine alternating rounds,
in a development build on a busy machine. Half of the listed files are denied, and the user's page skips them.

| request | admin | restricted user |
|---|---|---|
| read | 72 | 73 |
| page of the depot's listing | 5,802 | 9,816 |
| page of a branch's listing | 7,428 | 11,437 |
| page of `changes` | 2,588 | 3,775 |

The last row was 2,478 and 11,082 in a release build, before [the search reused a file](../bugs/access/changes-search-each-branch.md). That build's other ratios were 1.01, 1.73 and 1.66.
After each edit, a new branch included, a user's first request takes 1.1 ms more, and the first listing of a directory about 2.3 ms. The node grew from 128 MiB to 438 MiB; its three caches hold at most 384 MiB.
