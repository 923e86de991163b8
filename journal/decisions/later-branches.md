# Branches that are older than a branch inside their source

**Problem.** `release` is a branch of `main`. After a denied `vendor/sdk` was branched to `main/sdk`, `release/sdk` was denied too, so its user could neither read the files there nor branch or merge `release`.
That same denial hid the files that a later merge of `main` brings there, and had to go on doing so.

| option | flaw |
|---|---|
| follow only older mappings | The leak of 0.4.0: imports and concurrent branches are mapped in another order than they inherit. |
| walk with a limit on the numbers | The two bits of each node become a number, for each set of rules. |
| refuse the later branch | The denial may come after it, so every such branch would be refused. |
| each node derives the order from the depot's log | It would cover stored branches too, but nothing has recorded their merges. And a node that has not read a mapping could save a merge that the others serve. |
| exempt only the files that the older branch has | A merge can put the denied bytes into one of them. |
| record the fact, and map again before a save whose merge or copy source leads from the later branch | Built first. A `cherry-pick` that merges text names no source, so its denied lines were readable. |
| **record the fact, and map again before any save that could have the bytes** | Built second, in 258a5e29, and undone; see the end. |

The second design:

1. The later branch stores its mapping and a pending *omission*, and announces both, so that every node knows them before the branch has a file.
2. It lists the depot's branches, checks that its destination is still empty, and confirms the omission: the older mappings inherited nothing here. The record names only the exceptions, since the others may be thousands.
3. An older mapping links to a copy of its source's nodes without that destination's links. Rules still apply there. Mappings with equal omissions share the copy, so 3,500 branches cost three nodes. The walk of a path is unchanged.
4. A save or shelf in the omitted directory first adds the older mapping again, which makes it the newer of the two. It does so whether or not the omission is confirmed, and whether or not anything is denied yet. Only a user who is denied all of the later branch skips that.

Every failure leaves the path denied: a silent node, a lost record, a copy beyond its budget. Imported and copied branches omit nothing, because their trees are unknown. Nor is a branch that 0.4.0 created omitted, because nothing has recorded its merges.

**Cost.** A branch into the source of an older one takes up to four more round trips. The first save in each omitted directory takes two edits of the rules. If the later branch has denied files, that save needs an answer from every site, as the branch did.
In a cluster with an omission, each save maps its directories back to their sources in memory. In any other it checks one flag.

**Limit.** That save also denies the older branch's own files there, even if it was an ordinary edit. A node sees only bytes.

## Undone

A model tester found a leak in it without any fault. A new branch of the older branch had no denial, so its mapping was not announced. A merge that another node saved there within 5 s ended no omission, and the denied files were readable everywhere.
The design needs every saving node to know every mapping, even before anything is denied, and that takes a round trip for each save or every site for each branch. It also had 600 lines, and ended the exception at the first ordinary edit.
A denial that names its cause is the smaller harm, so the bug stays open. The tester's script is the scenario `operator/merge_into_new_branch_at_other_site_discloses_denied_file`.
