# A branch is one entry of the depot log

`branch create` copied every record and had every content verified again: 64 s and 840 MB a site for a million files. Fifty branches of a large game would have stored as many records as a studio's whole history.
[The depot log](../../docs/contributor/depot-log.md#branches) has the result.

## Figures

Three sites of three nodes on one machine, 80 ms apart, in an optimized build with debug assertions. The machine was busy, so times are upper bounds; the counts of round trips are exact.

| one million files | copies (0.3.1) | log entry |
|---|--:|--:|
| `branch create` | 64 s | 0.38 s, the median of 9; the first three took 0.44 to 0.60 s |
| stored at a site | 840 MB | 2.5 kB: 830 bytes at each replica, with its votes and the mapping of rights |

| nodes' CPU time for each file | stored | inherited | through 50 branches |
|---|--:|--:|--:|
| listing of heads | 10 to 12 µs | 12 to 13 µs | 24 to 26 µs |
| tree at a number, uncached | 8 to 10 µs | 11 to 12 µs | 23 to 28 µs |

A branch at depth 51 took as long as one at depth 1. A layer costs 0.3 µs a file, so a flattened index was not needed. A test lists through 1,000 layers.

| step | round trips | time |
|---|--:|--:|
| first version: the mapping of rights, then the leader collects pending saves and proposes | 8 | 0.61 to 0.76 s |
| the asking node collects while it stores the mapping | 7 | 0.61 to 0.66 s |
| the mapping is stored without reading the rules first | 5 | 0.44 to 0.52 s |
| a replica's snapshot and first page are one request, which shortens every read of all sites' records | 4 | 0.38 to 0.60 s |

## Where inheritance is resolved

In the catalog's readers. A path in a destination has *layers*, one for each branch back to the stored version, and a scan merges the keys of all layers. Nothing above the catalog has a case for inherited files, except that
a lookup by id needs the path. A model that copies every version checks all readers, on a second replica that gets the records in another order.

The last layer usually has nearly all keys. It is scanned first and bounds the others, which would otherwise each read a whole batch ahead.

| is an inherited version still a head? | why not |
|---|---|
| walk the file's history to its roots | It costs the length of the history at each read |
| give it a virtual address in the file's state | The state would depend on whether the branch or a racing save arrived first |
| **index its children** | chosen. One lookup, and only for a file that has been saved in the branch |

## A child that arrives before its branch

An inherited parent is in no change, so nobody can send it.

| option | why not |
|---|---|
| accept the child without its parent | A site would list a destination with one file, and could not derive the file id |
| the child names its branch | A new field, set on the save path, and it does not help a read that compares heads |
| learn the peer's whole log before any pull | A rebuild would fetch all changes by id, in order, and not by ranges |
| **a peer that lacks the versions names its next branch** | chosen. One round trip for each branch, and the log only [about as far as needed](../bugs/limits/rebuild-is-quadratic-in-branches.md) |

Fetching changes and extending the log each hold a lock, and now each can need the other. So a page of log entries ends at its first branch, whose changes cannot need it, and a fetch releases its lock before it learns a log.

The request was at first a new kind. The scenarios that block fetches by kind then let it through, and one failed; it is now an option of the old one.

A replica whose log has diverged does not offer its branches, so the children of a branch that only it has cannot be pulled. Logs diverge only outside the fault model.

## Refusing a conflict without reading the tree

Unmerged heads, a file that is also a directory, and a path that would get too long all stop a branch. Inheriting them silently was the easy way, but a release would then start with conflicts. The index
instead marks each path that has ever been one of these, and the check reads only those. If every state of a file had one head, its history is a chain, so the marks miss nothing in any order of arrival.
They add 0.3 µs to the 2.3 µs of a new file in the catalog (medians of 5 alternating runs of 200,000 files). Marks were at first never removed, which [slowed every branch](../bugs/limits/resolved-conflicts-slow-branches.md).

The destination is checked again by every replica when it applies the entry. Overlapping rounds and changes of the leader then need no care: a stale entry has no effect.

## A wrong first design: waiting for undecided entries

A chosen entry is applied without a sync, so after a crash an acknowledged branch could be undecided at every replica. At first a replica answered no read of heads while an entry from its catch-up had a branch, as it does for locks.
60 seeds passed, and about 5 of the next 900 failed: a site that is left alone can never decide the entry, and so never read that partition again. Now quorums of two sites apply and sync the entry before the reply, as for a save.
That costs no round trip, because the leader confirms its own site, and is either at another site or has saved the hop.

## What changed for users

The mapping of rights is stored before the entry. So a replica of the asking site runs the checks first, and the loser of a race [withdraws it](../bugs/access/refused-branch-keeps-mapping.md).

A copied branch left purged files out and reported its file count. An inherited one can do neither: sites learn purges at different times, and a count costs the whole tree.

A feed pages through the files of a new branch. Expiring its cursor would have been simpler, but a workspace of the whole depot would then list everything again.

## Merges

The index orders the merges between two directories by source number. The newest *change* would be the wrong base: a merge that was prepared earlier can be saved later. A merge whose digest the source's log contradicts, after a restore, is skipped.

## Simulation

2,500 seeds created 9,516 branches, 3,770 of them of inherited files. One violated a checker: seed 500000000474 gave a retried save, not a branch, a time between its attempts. A replay at `a0766a12` showed that the checker was wrong. The first attempt ran from 18.969 to 19.034 s,
and the leader raised its stamp to the previous number's 19.038 s, as the rules say. A forced attempt of 19.267 s then replaced the stamp. The checker allowed the time of any attempt, and a raised time, but not both at once.
It now accepts a time from the first attempt on, only if that is exactly the previous number's time or follows a closed one.
